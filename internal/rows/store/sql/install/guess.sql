-- What main's DDL is about to do, from its text.

-- The statements that may be running, without comments. An event trigger cannot
-- see the parsed command, so this is a guess: it may hold too much or too little.
CREATE OR REPLACE FUNCTION tine.running_statements() RETURNS SETOF text
LANGUAGE plpgsql AS $$
DECLARE
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    stack := substring(stack FROM '_ddl\(\)[^\n]*\nSQL statement "(.*)$');
    RETURN QUERY SELECT regexp_split_to_table(regexp_replace(
        coalesce(split_part(stack, E'"\nPL/pgSQL ', 1), current_query()),
        '--[^\n]*|/\*([^*]|\*+[^*/])*\*+/', ' ', 'g'), ';');
END $$;

-- The tables and partitions that a statement seems about to drop, or take a column from.
-- If it converts none, dropped names those that it drops.
CREATE OR REPLACE FUNCTION tine.threatened(tag text, path name[]) RETURNS TABLE (threatened oid, dropped name[])
LANGUAGE plpgsql AS $$
DECLARE
    part CONSTANT text := '(?:"(?:[^"]|"")+"|[[:alpha:]_][\w$]*)';
    name CONSTANT text := format('%1$s(?:\s*\.\s*%1$s)*', part);
    drops CONSTANT text := 'drop\s+(?!(?:not|default|constraint|identity|expression)\M)';
    converts CONSTANT text := format('alter\s+(?:column\s+)?%s\s+(?:(?:set\s+data\s+)?type|set\s+expression)\M', part);
    pattern CONSTANT text := format(CASE tag
        WHEN 'ALTER TABLE' THEN '\malter\s+table\s+(?:if\s+exists\s+)?(?:only\s+)?(%1$s)[\s*](?:.*[\s,])?(?:%2$s|%3$s)'
        WHEN 'DROP TABLE' THEN '\mdrop\s+table\s+(?:if\s+exists\s+)?(%1$s(?:\s*,\s*%1$s)*)'
        WHEN 'DROP SCHEMA' THEN '\mdrop\s+schema\s+(?:if\s+exists\s+)?(%1$s(?:\s*,\s*%1$s)*)\s+cascade'
        END, name, drops, converts);
BEGIN
    IF NOT EXISTS (SELECT FROM tine.running_statements() s WHERE s ~* 'drop|type|expression') THEN
        RETURN; -- the patterns take milliseconds to compile
    END IF;
    RETURN QUERY
    WITH RECURSIVE named (parts, columns) AS (
        SELECT parse_ident(one[1])::name[], CASE WHEN tag = 'ALTER TABLE' AND statement !~* converts THEN ARRAY(
            SELECT (parse_ident(m[1]))[1]::name FROM regexp_matches(statement, format('\m%s(?:column\M\s*)?(?:if\s+exists\M\s*)?(%s)', drops, part), 'gi') m) END
        FROM tine.running_statements() statement, regexp_matches(statement, pattern, 'i') list, regexp_matches(list[1], name, 'g') one
    ), found (relation, columns) AS (
        SELECT c.oid, columns FROM named, LATERAL (
            SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE CASE WHEN tag = 'DROP SCHEMA' THEN nspname = parts[1]
                  ELSE relname = parts[cardinality(parts)] AND coalesce(nspname = parts[cardinality(parts) - 1], nspname = ANY (path)) END
            ORDER BY array_position(path, nspname) LIMIT CASE WHEN tag <> 'DROP SCHEMA' THEN 1 END) c
        UNION
        SELECT inhrelid, columns FROM found JOIN pg_inherits ON inhparent = relation
    )
    SELECT relation, columns FROM found JOIN pg_class c ON c.oid = relation WHERE pg_has_role(session_user, relowner, 'MEMBER');
END $$;
