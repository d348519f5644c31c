package ddl

import (
	"fmt"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// PostgreSQL has no command that checks a valid constraint again. Fixture loaders, which write with foreign keys
// switched off, do it by marking each key in pg_constraint as not validated and then validating it. A branch's catalogs
// are copies that nobody can write, so the block in which Rails does that is recognised as a whole.
var recheck = lazy.Compile(`(?i)^` + strings.ReplaceAll(` declare r record; BEGIN FOR r IN \( SELECT FORMAT\( `+
	`'UPDATE (pg_catalog\.)?pg_constraint SET convalidated = false WHERE conname = ''%(1\$)?I''`+
	`( AND con(namespace::regnamespace|relid::regclass) = ''[%\d$I.]+''::reg\w+)*; `+
	`ALTER TABLE [%\d$I.]+ VALIDATE CONSTRAINT %(1\$)?I;', (constraint_name|table_schema|table_name|, )+ \) AS constraint_check `+
	`FROM information_schema\.table_constraints (tc )?WHERE (tc\.)?constraint_type = 'FOREIGN KEY' \) `+
	`LOOP EXECUTE \(r\.constraint_check\); END LOOP; END;? `, " ", `\s*`) + `$`)

// Recheck returns the body of a DO block that checks every foreign key, in place of one that does so
// by writing to the catalogs. It returns any other body as it is.
func Recheck(c *schema.Catalog, body string) string {
	if !recheck.MatchString(body) {
		return body
	}
	v, validations := validator{catalog: c, rows: schema.Name.SQL}, ""
	for _, table := range c.Tables {
		for _, p := range partsOf(table) {
			if p.key != nil && strings.HasSuffix(p.body, " NOT VALID") {
				validations += fmt.Sprintf("ALTER TABLE %s VALIDATE CONSTRAINT %s; ", p.on.SQL(), schema.Quote(p.name))
			} else if p.key != nil {
				v.foreignKey(p)
			}
		}
	}
	body = "BEGIN "
	for _, step := range v.steps {
		body += fmt.Sprintf("IF EXISTS (%s) THEN RAISE foreign_key_violation USING MESSAGE = %s, SCHEMA = %s, TABLE = %s, CONSTRAINT = %s; END IF; ",
			step.SQL, schema.Literal(step.Fail.Message), schema.Literal(step.Fail.SchemaName), schema.Literal(step.Fail.TableName), schema.Literal(step.Fail.ConstraintName))
	}
	return body + validations + "END"
}
