//! What the text of a statement tells beyond `sqlite3_stmt_readonly`.

/// Whether this is a `CREATE … IF NOT EXISTS` or a `DROP … IF EXISTS`. SQLite says that these write
/// even when they have nothing to do. A wrong answer only changes when the write lock is taken.
pub fn may_only_read(mut sql: &[u8]) -> bool {
    let mut next_is = |words: &[&str]| {
        let word = take_word(&mut sql);
        words.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()))
    };
    // One or two words, such as `UNIQUE INDEX`, come before the `IF`.
    next_is(&["create", "drop"]) && (0..3).any(|_| next_is(&["if"]))
}

/// Whether this can be a `PRAGMA locking_mode`. A wrong "yes" only costs time.
pub fn mentions_locking_mode(sql: &[u8]) -> bool {
    const NAME: &[u8] = b"locking_mode";
    sql.windows(NAME.len()).any(|it| it.eq_ignore_ascii_case(NAME))
}

/// Whether this is a `BEGIN` or a `PRAGMA schema_version`. Neither uses a schema, or checks its cookie.
pub fn may_precede_schema_check(mut sql: &[u8]) -> bool {
    let mut word = take_word(&mut sql);
    if !word.eq_ignore_ascii_case(b"pragma") {
        return word.eq_ignore_ascii_case(b"begin");
    }
    // Without an argument, a pragma's last word is its name.
    loop {
        match (take_word(&mut sql), sql) {
            ([], []) => return word.eq_ignore_ascii_case(b"schema_version"),
            ([], [b'.' | b'"' | b'\'' | b'`' | b'[' | b']' | b';', rest @ ..]) => sql = rest,
            ([], _) => return false,
            (next, _) => word = next,
        }
    }
}

/// Skips spaces and comments. The word is empty if anything else comes first.
fn take_word<'a>(sql: &mut &'a [u8]) -> &'a [u8] {
    loop {
        *sql = sql.trim_ascii_start();
        let end: &[u8] = match sql {
            [b'-', b'-', ..] => b"\n",
            [b'/', b'*', ..] => b"*/",
            _ => break,
        };
        let found = sql[2..].windows(end.len()).position(|it| it == end);
        *sql = &sql[found.map_or(sql.len(), |at| 2 + at + end.len())..];
    }
    let length =
        sql.iter().take_while(|&&byte| byte.is_ascii_alphanumeric() || byte == b'_').count();
    sql.split_off(..length).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pragma_for_the_schema_version_is_known_in_any_spelling() {
        for name in
            ["schema_version -- a", "main.schema_version /* b */;", "[a b].'schema_version'"]
        {
            assert!(may_precede_schema_check(format!("PRAGMA {name}").as_bytes()), "{name}");
        }
        for name in
            ["table_info(schema_version)", "table_info=schema_version", "schema_version.optimize"]
        {
            assert!(!may_precede_schema_check(format!("PRAGMA {name}").as_bytes()), "{name}");
        }
    }

    #[test]
    fn only_a_conditional_change_of_the_schema_may_only_read() {
        for sql in
            ["drop view if exists v", "-- a\n/* b */ CREATE UNIQUE INDEX IF NOT EXISTS i ON t(x)"]
        {
            assert!(may_only_read(sql.as_bytes()), "{sql}");
        }
        for sql in ["CREATE TABLE if_only(x)", "INSERT INTO t VALUES ('DROP TABLE IF')", "/*", ""] {
            assert!(!may_only_read(sql.as_bytes()), "{sql}");
        }
    }
}
