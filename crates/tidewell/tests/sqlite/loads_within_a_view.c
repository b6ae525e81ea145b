/* Usage: PROGRAM EXTENSION [CONTEXT]. Loads the extension from a virtual table that a view uses,
   while SQLite has suspended the program's authorizer. */
#include <stdio.h>
#include <stdlib.h>

typedef const char *Text;
int sqlite3_open(Text, void **);
int sqlite3_enable_load_extension(void *, int);
int sqlite3_load_extension(void *, Text, Text, char **);
int sqlite3_create_module(void *, Text, const void *, void *);
int sqlite3_declare_vtab(void *, Text);
int sqlite3_set_authorizer(void *, int (*)(void *, int, Text, Text, Text, Text), void *);
int sqlite3_exec(void *, Text, void *, void *, char **);
int sqlite3_prepare_v2(void *, Text, int, void **, Text *);

static char *extension, *context;
static int calls;

static int authorize(void *given, int action, Text a, Text b, Text c, Text d) {
    if (given != context) {
        puts("the authorizer got another context");
        exit(1);
    }
    calls++;
    return 0;
}

static int join(void *db, void *aux, int count, const Text *arguments, void **table, char **why) {
    if (sqlite3_load_extension(db, extension, 0, 0)) exit(2);
    *table = calloc(3, sizeof(void *));
    return sqlite3_declare_vtab(db, "CREATE TABLE x(a)");
}

static int plan(void *table, void *info) { return 0; }

int main(int count, char **arguments) {
    static struct {
        int version;
        void *create, *connect, *best_index, *others[16];
    } module = {.connect = join, .best_index = plan};
    void *db, *statement;
    extension = arguments[1];
    context = arguments[2];
    sqlite3_open(":memory:", &db);
    sqlite3_enable_load_extension(db, 1);
    sqlite3_create_module(db, "m", &module, 0);
    sqlite3_set_authorizer(db, authorize, context);
    sqlite3_exec(db, "CREATE TEMP VIEW v AS SELECT * FROM m", 0, 0, 0);
    if (sqlite3_prepare_v2(db, "SELECT * FROM v", -1, &statement, 0)) return 2;
    calls = 0;
    return sqlite3_exec(db, "SELECT 1", 0, 0, 0) || calls == 0;
}
