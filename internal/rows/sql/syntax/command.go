package syntax

import (
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
)

// UnsupportedCommand refuses a whole kind of statement, whose first words are command. Each subject has its own wording, and so its own code.
func UnsupportedCommand(statement *pg.Node, command string) *pgconn.PgError {
	switch statement.Node.(type) {
	case *pg.Node_CreateRoleStmt, *pg.Node_AlterRoleStmt, *pg.Node_AlterRoleSetStmt, *pg.Node_DropRoleStmt, *pg.Node_DropOwnedStmt, *pg.Node_ReassignOwnedStmt:
		return Unsupported("%s, which manages roles,", command)
	case *pg.Node_GrantRoleStmt:
		return Unsupported("granting or revoking a role")
	case *pg.Node_AlterExtensionStmt, *pg.Node_AlterExtensionContentsStmt:
		return Unsupported("ALTER EXTENSION")
	case *pg.Node_RuleStmt:
		return Unsupported("CREATE RULE")
	case *pg.Node_CheckPointStmt:
		return Unsupported("CHECKPOINT")
	case *pg.Node_AlterStatsStmt:
		return Unsupported("setting the target of extended statistics")
	case *pg.Node_AlterDatabaseStmt, *pg.Node_AlterDatabaseSetStmt, *pg.Node_AlterDatabaseRefreshCollStmt:
		return Unsupported("ALTER DATABASE")
	case *pg.Node_AlterSystemStmt:
		return Unsupported("ALTER SYSTEM")
	case *pg.Node_CreateTableSpaceStmt, *pg.Node_DropTableSpaceStmt, *pg.Node_AlterTableSpaceOptionsStmt, *pg.Node_AlterTableMoveAllStmt:
		return Unsupported("%s, which manages tablespaces,", command)
	case *pg.Node_CreatePublicationStmt, *pg.Node_AlterPublicationStmt, *pg.Node_CreateSubscriptionStmt, *pg.Node_AlterSubscriptionStmt, *pg.Node_DropSubscriptionStmt:
		return Unsupported("%s, which manages replication,", command)
	case *pg.Node_CreateFdwStmt, *pg.Node_AlterFdwStmt, *pg.Node_CreateForeignServerStmt, *pg.Node_AlterForeignServerStmt, *pg.Node_CreateForeignTableStmt,
		*pg.Node_CreateUserMappingStmt, *pg.Node_AlterUserMappingStmt, *pg.Node_DropUserMappingStmt, *pg.Node_ImportForeignSchemaStmt:
		return Unsupported("%s, which manages foreign data,", command)
	case *pg.Node_CreateEventTrigStmt, *pg.Node_AlterEventTrigStmt:
		return Unsupported("making or changing an event trigger")
	case *pg.Node_DefineStmt, *pg.Node_CreateRangeStmt, *pg.Node_CreateCastStmt, *pg.Node_CreateOpClassStmt, *pg.Node_CreateOpFamilyStmt, *pg.Node_CreateConversionStmt:
		return Unsupported("defining an aggregate, operator, cast, collation, text search object, or base or range type")
	}
	return Unsupported("%s", command)
}
