/* Usage: PROGRAM EXTENSION NAME SQL. Commits under NORMAL, and runs SQL and closes at exit. */
#include <stdlib.h>
#include <unistd.h>

typedef struct sqlite3 sqlite3;
int sqlite3_open_v2(const char *, sqlite3 **, int, const char *);
int sqlite3_exec(sqlite3 *, const char *, void *, void *, char **);
int sqlite3_enable_load_extension(sqlite3 *, int);
int sqlite3_load_extension(sqlite3 *, const char *, const char *, char **);
int sqlite3_close(sqlite3 *);

enum { READ_WRITE_CREATE_URI = 0x46 };

static sqlite3 *db;
static const char *name, *last;

static void finish(void) {
    sqlite3 *late;
    if (sqlite3_exec(db, last, 0, 0, 0) || sqlite3_close(db)) _exit(2);
    if (sqlite3_open_v2(name, &late, READ_WRITE_CREATE_URI, 0) || sqlite3_close(late)) _exit(3);
}

int main(int count, char **arguments) {
    const char *first = "CREATE TABLE t(x); PRAGMA synchronous=NORMAL; INSERT INTO t VALUES (1)";
    sqlite3 *loader;
    if (count != 4) return 1;
    name = arguments[2];
    last = arguments[3];
    return sqlite3_open_v2(":memory:", &loader, READ_WRITE_CREATE_URI, 0)
        || sqlite3_enable_load_extension(loader, 1)
        || sqlite3_load_extension(loader, arguments[1], 0, 0)
        || sqlite3_open_v2(name, &db, READ_WRITE_CREATE_URI, 0)
        || sqlite3_exec(db, first, 0, 0, 0)
        || atexit(finish);
}
