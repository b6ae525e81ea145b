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

/// Whether this may lock databases that it does not name, as `BEGIN IMMEDIATE` and `DROP … IF EXISTS` do.
pub fn locks_every_database(mut sql: &[u8]) -> bool {
    let word = take_word(&mut sql);
    word.eq_ignore_ascii_case(b"begin") || word.eq_ignore_ascii_case(b"drop")
}

/// Whether this is a pragma that names no database. It means the main one, but may lock all.
pub fn is_unqualified_pragma(mut sql: &[u8]) -> bool {
    take_word(&mut sql).eq_ignore_ascii_case(b"pragma") && !sql.contains(&b'.')
}

pub fn checks_integrity(sql: &[u8]) -> bool {
    is_pragma(sql, "integrity_check") || is_pragma(sql, "quick_check")
}

/// Whether this is a pragma with `name` in it.
pub fn is_pragma(mut sql: &[u8], name: &str) -> bool {
    take_word(&mut sql).eq_ignore_ascii_case(b"pragma")
        && sql.windows(name.len()).any(|it| it.eq_ignore_ascii_case(name.as_bytes()))
}

/// The statements that open a database by a name.
#[derive(Debug, PartialEq, Eq)]
pub enum Opener {
    Attach,
    VacuumInto,
}

pub fn opener(mut sql: &[u8]) -> Option<Opener> {
    match take_word(&mut sql) {
        word if word.eq_ignore_ascii_case(b"attach") => Some(Opener::Attach),
        word if word.eq_ignore_ascii_case(b"vacuum") => {
            sql.windows(4).any(|it| it.eq_ignore_ascii_case(b"into")).then_some(Opener::VacuumInto)
        }
        _ => None,
    }
}

/// The name in an `ATTACH`, if that is one string without quotes in it.
pub fn attached_name(sql: &str) -> Option<&str> {
    let mut rest = sql.as_bytes();
    take_word(&mut rest);
    if take_word(&mut rest).eq_ignore_ascii_case(b"database") {
        take_word(&mut rest);
    }
    let (name, rest) = str::from_utf8(rest).ok()?.strip_prefix('\'')?.split_once('\'')?;
    take_word(&mut rest.as_bytes()).eq_ignore_ascii_case(b"as").then_some(name)
}

/// Skips spaces, comments and empty statements. The word is empty if anything else comes first.
fn take_word<'a>(sql: &mut &'a [u8]) -> &'a [u8] {
    loop {
        *sql = sql.trim_ascii_start();
        let end: &[u8] = match sql {
            [b'-', b'-', ..] => b"\n",
            [b'/', b'*', ..] => b"*/",
            [b';', rest @ ..] => {
                *sql = rest;
                continue;
            }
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
    fn only_a_plain_string_counts_as_the_name_in_an_attach() {
        for sql in ["ATTACH 'a' AS b", "; /* c */ attach DATABASE'a'as 'b'"] {
            assert_eq!(
                (opener(sql.as_bytes()), attached_name(sql)),
                (Some(Opener::Attach), Some("a"))
            );
        }
        for sql in ["ATTACH 'a' || 'b' AS c", "ATTACH lower('a') AS b", "ATTACH 'a''b' AS c", ""] {
            assert_eq!(attached_name(sql), None, "{sql}");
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
