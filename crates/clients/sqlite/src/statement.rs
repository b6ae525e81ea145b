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
