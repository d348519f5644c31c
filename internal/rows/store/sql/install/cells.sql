-- Running a merge's statements with the rights of one of the user's roles. See confine.go.

-- Shows side tables to a role through views in a merge's own schema, as far as it has rights to the tables behind them.
CREATE OR REPLACE FUNCTION tine.lend(home name, borrower name, sides name[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    side name;
    behind regclass;
BEGIN
    FOR side IN SELECT DISTINCT s FROM unnest(sides) s WHERE to_regclass(format('%I.%I', home, s)) IS NULL LOOP
        behind := (SELECT relation FROM tine.tables WHERE id = substr(side, 2)::int8);
        IF NOT has_table_privilege(borrower, behind, 'SELECT') THEN
            RAISE 'the merge runs as %, who may not read %', borrower, behind USING ERRCODE = 'insufficient_privilege';
        END IF;
        EXECUTE format('CREATE VIEW %1$I.%2$I AS TABLE tine_rows.%2$I; GRANT %4$s ON %1$I.%2$I TO %3$I', home, side, borrower,
            CASE WHEN side ^@ 'l' AND has_table_privilege(borrower, behind, 'UPDATE') THEN 'SELECT, UPDATE' ELSE 'SELECT' END);
    END LOOP;
END $$;

-- Gives the owners of some tables what they need to empty and fill them, and returns the statements that take it back. The tables may be renamed meanwhile.
CREATE OR REPLACE FUNCTION tine.lend_own_rights(tables oid[]) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    o record;
    undo text := '';
BEGIN
    FOR o IN SELECT c.oid, relowner, privilege FROM pg_class c, unnest('{SELECT, INSERT, UPDATE, DELETE, TRUNCATE}'::text[]) privilege
        WHERE c.oid IN (SELECT unnest(tables) UNION SELECT relid FROM unnest(tables) root, pg_partition_tree(root)) AND NOT has_table_privilege(relowner, c.oid, privilege)
          AND NOT EXISTS (SELECT FROM pg_attribute, aclexplode(attacl) WHERE attrelid = c.oid AND (grantee, privilege_type) = (relowner, privilege)) -- which REVOKE would take too
    LOOP
        EXECUTE format('GRANT %s ON %s TO %s', o.privilege, o.oid::regclass, o.relowner::regrole);
        undo := undo || format('SELECT tine.end_loan(%s, %L);', o.oid, o.privilege);
    END LOOP;
    RETURN undo;
END $$;

CREATE OR REPLACE FUNCTION tine.end_loan(relation oid, privilege text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE coalesce((SELECT format('REVOKE %s ON %s FROM %s', privilege, oid::regclass, relowner::regrole) FROM pg_class WHERE oid = relation), '');
END $$;

-- The role in whose name a merge changes main's schema: the first owner of these
-- relations, superusers last, or else whoever owns most tables, or else the database.
CREATE OR REPLACE FUNCTION tine.schema_owner(relations oid[]) RETURNS name
LANGUAGE sql STABLE RETURN pg_get_userbyid(coalesce(
    (SELECT relowner FROM pg_class c JOIN pg_roles r ON r.oid = relowner WHERE c.oid = ANY (relations) ORDER BY rolsuper, array_position(relations, c.oid) LIMIT 1),
    (SELECT mode() WITHIN GROUP (ORDER BY relowner) FROM tine.tables JOIN pg_class c ON c.oid = relation
     WHERE pg_get_userbyid(relowner) !~ '^(tine|former)_branch'), -- which a branch's dump names
    (SELECT datdba FROM pg_database WHERE datname = current_database())));

-- Refuses DDL that a cell's statement runs in turn. It could plant code where Tine would run it.
CREATE OR REPLACE FUNCTION tine.admit_ddl() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    remaining int;
BEGIN
    IF current_setting('role') <> 'none' AND EXISTS (SELECT FROM tine.cells) AND NOT tine.own_ddl() THEN
        UPDATE tine.cells SET statements = statements - 1 RETURNING statements INTO remaining;
        IF remaining < 0 THEN
            RAISE INFO 'a cell has barred further DDL' USING ERRCODE = '01T01'; -- which no handler or setting can keep from the merge
            RAISE 'a function that a merge calls may not change the schema' USING ERRCODE = 'insufficient_privilege';
        END IF;
    END IF;
END $$;

-- Takes from every role, in this transaction's eyes alone, the built-in functions whose effects no rollback undoes. So a source's
-- code leaves no trace of a merge that does not land. Returns the statements that give them back.
CREATE OR REPLACE FUNCTION tine.withhold() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    held record;
    undo text := '';
BEGIN
    IF tine.managed() THEN -- where the REVOKE would only warn
        RAISE 'this merge would run code that the source wrote, which a managed main cannot confine' USING ERRCODE = 'insufficient_privilege',
            DETAIL = 'Merge functions and views apart from rows and tables. Drop in the source any check, index, default or trigger that calls a function, and add it on main afterwards. Bring a materialized view WITH NO DATA.';
    END IF;
    PERFORM pg_advisory_xact_lock(hashtextextended('tine withhold', 0)); -- two updates of one function's rights would fail the second
    FOR held IN
        SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END AS who, string_agg(oid::regprocedure::text, ', ') AS routines
        FROM pg_proc, aclexplode(coalesce(proacl, acldefault('f', proowner)))
        WHERE pronamespace = 'pg_catalog'::regnamespace AND grantee <> proowner AND NOT is_grantable AND proname = ANY ('{setval, setseed,
            pg_advisory_lock, pg_advisory_lock_shared, pg_try_advisory_lock, pg_try_advisory_lock_shared,
            pg_advisory_unlock, pg_advisory_unlock_shared, pg_advisory_unlock_all, pg_cancel_backend, pg_terminate_backend, pg_logical_emit_message,
            pg_create_physical_replication_slot, pg_create_logical_replication_slot, pg_drop_replication_slot, pg_replication_slot_advance}')
        GROUP BY grantee
    LOOP
        EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM %s', held.routines, held.who);
        undo := undo || format('GRANT EXECUTE ON FUNCTION %s TO %s;', held.routines, held.who);
    END LOOP;
    RETURN undo;
END $$;

-- The user's functions that PostgreSQL calls for whoever uses an object, and that object.
CREATE OR REPLACE FUNCTION tine.ambient_calls() RETURNS TABLE (function oid, caller text)
LANGUAGE sql STABLE AS $$
    SELECT (description ->> 'oid')::oid, pg_describe_object(classid, objid, 0) FROM pg_depend
    JOIN tine.objects ON (kind, object, to_xid) = ('function', refobjid::int8, '9223372036854775807')
    WHERE refclassid = 'pg_proc'::regclass AND refobjid >= 16384 AND deptype = 'n' AND (
        classid = ANY ('{pg_operator, pg_cast, pg_amproc, pg_event_trigger, pg_statistic_ext}'::regclass[])
        OR classid = 'pg_constraint'::regclass AND objid IN (SELECT oid FROM pg_constraint WHERE contypid <> 0)
        OR classid = 'pg_type'::regclass AND objid IN (SELECT rngtypid FROM pg_range)
        OR classid = 'pg_class'::regclass AND objid IN (SELECT indexrelid FROM pg_index WHERE NOT indisvalid)) -- which no description has
$$;

CREATE OR REPLACE FUNCTION tine.give(catalog regclass, object oid, owner name) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    identity text := (pg_identify_object(catalog, object, 0)).identity;
BEGIN
    IF identity IS NOT NULL THEN
        EXECUTE format('ALTER %s %s OWNER TO %I', CASE catalog WHEN 'pg_proc'::regclass THEN 'ROUTINE' ELSE 'TABLE' END, identity, owner);
    END IF;
END $$;

-- PostgreSQL fails the second of two changes to a relation's row in pg_class, and a GRANT takes no lock that would make it wait.
-- A merge holds this one while its stand-in has grants, and the statements that no table's lock holds off share it.
CREATE OR REPLACE FUNCTION tine.grants_lock() RETURNS int8
LANGUAGE sql IMMUTABLE RETURN hashtextextended('tine grants', 0);

-- Whether a statement may change a row of pg_class under a lock that lets readers pass, and so meet tine.hand_over's grant.
-- A wrong guess that it does costs only a wait.
CREATE OR REPLACE FUNCTION tine.passes_readers(tag text) RETURNS bool
LANGUAGE sql RETURN tag IN ('GRANT', 'REVOKE', 'CREATE TRIGGER', 'ALTER SEQUENCE')
    OR tag IN ('ALTER TABLE', 'ALTER MATERIALIZED VIEW') AND current_query() ~* '\m(re)?set\s*\(';

-- Takes a reader's lock on a view or sequence. LOCK would refuse most, and a query would be planned, which runs the user's functions.
CREATE OR REPLACE FUNCTION tine.lock_as_reader(relation text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('PREPARE tine_reader AS SELECT FROM %s', relation);
    DEALLOCATE tine_reader;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR feature_not_supported THEN -- such as a view that reads itself
    NULL;
END $$;

-- As with tine.share_schema, it is the merge that gives way.
CREATE OR REPLACE FUNCTION tine.share_grants() RETURNS void
LANGUAGE sql SET deadlock_timeout = '10s' RETURN pg_advisory_xact_lock_shared(tine.grants_lock());

-- Readies a role to stand in for a superuser. It may use all the user's tables, and for now it owns the named
-- ones, and the functions that would run as a superuser. Returns the statements that take those back.
CREATE OR REPLACE FUNCTION tine.hand_over(stand_in name, tables text[]) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    o record;
    undo text := '';
BEGIN
    PERFORM pg_advisory_xact_lock(tine.grants_lock());
    FOR o IN SELECT 'SCHEMA' AS kind, oid::regnamespace::text AS name, false AS lockable FROM pg_namespace
        WHERE tine.is_users(nspname) AND NOT has_schema_privilege(stand_in, oid, 'CREATE')
        UNION ALL
        SELECT CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, c.oid::regclass::text, relkind IN ('r', 'p')
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE tine.is_users(nspname) AND relkind IN ('r', 'p', 'v', 'm', 'S') AND NOT tine.in_extension('pg_class', c.oid)
          AND NOT EXISTS (SELECT FROM aclexplode(relacl) WHERE grantee = to_regrole(stand_in))
    LOOP
        IF o.lockable THEN
            EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', o.name);
        ELSIF o.kind <> 'SCHEMA' THEN
            PERFORM tine.lock_as_reader(o.name);
        END IF;
        EXECUTE format('GRANT ALL ON %s %s TO %I', o.kind, o.name, stand_in);
    END LOOP;
    FOR o IN SELECT * FROM (
        SELECT tableoid, oid, relowner FROM pg_class WHERE relkind IN ('r', 'p', 'm') AND oid IN (
            SELECT to_regclass(name) FROM unnest(tables) name UNION SELECT relid FROM unnest(tables) name, pg_partition_tree(to_regclass(name)))
          AND tine.is_users((SELECT nspname FROM pg_namespace WHERE oid = relnamespace))
        UNION ALL
        SELECT p.tableoid, p.oid, proowner FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        WHERE prosecdef AND tine.is_users(nspname) AND NOT tine.in_extension('pg_proc', p.oid)
    ) objects (catalog, object, owner) WHERE (SELECT rolsuper FROM pg_roles WHERE oid = owner)
    LOOP
        PERFORM tine.give(o.catalog, o.object, stand_in);
        undo := undo || format('SELECT tine.give(%s, %s, %L);', o.catalog, o.object, pg_get_userbyid(o.owner));
    END LOOP;
    RETURN undo;
END $$;

-- Gives a table that a stand-in has created the owner and the grants that it would have had.
CREATE OR REPLACE FUNCTION tine.hand_back(stand_in name, owner name) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('GRANT %s ON %s TO %s %s', privilege_type, c.oid::regclass,
            CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
        FROM pg_class c JOIN pg_default_acl ON defaclnamespace IN (0, relnamespace), aclexplode(defaclacl)
        WHERE relowner = to_regrole(stand_in) AND relkind IN ('r', 'p') AND defaclobjtype = 'r' AND pg_get_userbyid(defaclrole) = owner
    LOOP
        EXECUTE statement;
    END LOOP;
    EXECUTE format('REASSIGN OWNED BY %I TO %I', stand_in, owner);
END $$;

-- Runs a statement that holds a branch's text with a role's rights alone, in the same way as a cell. None of the user's event triggers hears of it.
CREATE OR REPLACE FUNCTION tine.run_as(role name, statement text) RETURNS void
LANGUAGE plpgsql SET session_replication_role = replica AS $$
BEGIN
    EXECUTE format($sql$
        CREATE FUNCTION tine_rows.%1$I(text) RETURNS bool LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS 'BEGIN EXECUTE $1; RETURN true; END';
        ALTER FUNCTION tine_rows.%1$I OWNER TO %2$I;
        CREATE MATERIALIZED VIEW tine_rows.%1$I AS SELECT tine_rows.%1$I(%3$L);
        DROP MATERIALIZED VIEW tine_rows.%1$I;
        DROP FUNCTION tine_rows.%1$I
    $sql$, 'as_role' || pg_current_xact_id(), role, statement);
END $$;
