"""A program's own authorizer always takes precedence, and so keeps its context.

A virtual table loads the extension as it connects, and is first used through a view. SQLite suspends the
authorizer while it resolves that view. The control uses the table directly. This needs a C compiler.
"""

import subprocess
import sys
import tempfile

PROGRAM = r"""
#include <sqlite3.h>
#include <stdlib.h>
typedef const char *Text;
static int context, is_wrong;
static int authorize(void *given, int action, Text a, Text b, Text c, Text d) {
    is_wrong |= given != &context;
    return SQLITE_OK;
}
static int join(sqlite3 *db, void *aux, int n, const Text *v, sqlite3_vtab **table, char **why) {
    if (sqlite3_load_extension(db, getenv("TIDEWELL_SQLITE"), 0, 0)) exit(2);
    *table = calloc(1, sizeof **table);
    return sqlite3_declare_vtab(db, "CREATE TABLE x(a)");
}
static int plan(sqlite3_vtab *table, sqlite3_index_info *info) { return SQLITE_OK; }
int main(int count, char **arguments) {
    static sqlite3_module module = {.xConnect = join, .xBestIndex = plan};
    sqlite3 *db;
    sqlite3_stmt *statement;
    sqlite3_open(":memory:", &db);
    sqlite3_enable_load_extension(db, 1);
    sqlite3_create_module(db, "m", &module, 0);
    sqlite3_set_authorizer(db, authorize, &context);
    sqlite3_exec(db, "CREATE TEMP VIEW v AS SELECT * FROM m", 0, 0, 0);
    if (sqlite3_prepare_v2(db, arguments[1], -1, &statement, 0)) return 2;
    sqlite3_exec(db, "SELECT 1", 0, 0, 0);
    return is_wrong;
}
"""
SEEN = {0: "held: the context is the program's", 1: "BUG: the authorizer got another context"}

with tempfile.TemporaryDirectory() as folder:
    program, status = folder + "/program", 2
    build = ["cc", "-xc", "-", "-lsqlite3", "-o", program]
    if subprocess.run(build, input=PROGRAM, text=True, check=False).returncode == 0:
        query = "SELECT * FROM " + ("m" if "--control" in sys.argv else "v")
        status = subprocess.run([program, query], timeout=60, check=False).returncode
print(SEEN.get(status, "could not tell"))
sys.exit(status if status in SEEN else 2)
