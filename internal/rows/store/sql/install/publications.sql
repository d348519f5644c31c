-- Keeping Tine's tables out of the user's publications. This runs before any of them is written.
--
-- PostgreSQL lets no logged table stay out of a publication FOR ALL TABLES. So such a publication is made one of
-- all the user's schemas, takes in each new schema, and is made what it was when Tine is removed.

-- Whether Tine gives a schema that name. All names that begin so are reserved, but an earlier release let users take them.
-- uninstall.sql, which runs on any release's functions or none, has the same list.
CREATE OR REPLACE FUNCTION tine.is_own(schema text) RETURNS bool
LANGUAGE sql IMMUTABLE RETURN schema ~ '^tine(_(rows|run|main|lent_[a-z_]+|catalog_\d+|g_[0-9a-f]{16}(_\w+)?|a_\d+s?|stage_\d+|(was|merge)_\d+_\d+))?$';

CREATE TABLE IF NOT EXISTS tine.publications (name name PRIMARY KEY, publication oid NOT NULL);

CREATE OR REPLACE FUNCTION tine.narrow_publications() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    p record;
BEGIN
    FOR p IN SELECT oid, pubname, pubviaroot FROM pg_publication WHERE puballtables LOOP
        IF tine.managed() THEN
            RAISE 'a publication of all tables would carry Tine''s, since Tine has no superuser here' USING ERRCODE = 'feature_not_supported',
                HINT = 'Publish your tables or schemas by name.';
        END IF;
        LOCK tine.publications IN EXCLUSIVE MODE; -- waits for schemas that are being created
        -- Setting an option makes every session forget what the publication holds.
        EXECUTE format('ALTER PUBLICATION %I SET (publish_via_partition_root = %s)', p.pubname, p.pubviaroot::text);
        UPDATE pg_publication SET puballtables = false WHERE oid = p.oid;
        DELETE FROM tine.publications WHERE name = p.pubname;
        INSERT INTO tine.publications VALUES (p.pubname, p.oid);
    END LOOP;
    LOCK tine.publications IN ROW SHARE MODE;
    FOR p IN SELECT pubname, string_agg(quote_ident(nspname), ', ') AS schemas
        FROM tine.publications JOIN pg_publication b ON pubname = name, pg_namespace n
        WHERE nspname !~ '^(pg_|information_schema$)' AND NOT tine.is_own(nspname)
          AND NOT EXISTS (SELECT FROM pg_publication_namespace WHERE (pnpubid, pnnspid) = (b.oid, n.oid))
        GROUP BY pubname
    LOOP
        EXECUTE format('ALTER PUBLICATION %I ADD TABLES IN SCHEMA %s', p.pubname, p.schemas);
    END LOOP;
END $$;

-- Returns the statements that make the publications what they were.
CREATE OR REPLACE FUNCTION tine.widening() RETURNS SETOF text
LANGUAGE sql STABLE AS $$
    SELECT concat(
        (SELECT format('ALTER PUBLICATION %I DROP TABLES IN SCHEMA %s;', pubname, string_agg(pnnspid::regnamespace::text, ', '))
         FROM pg_publication_namespace WHERE pnpubid = b.oid HAVING count(*) > 0),
        format('UPDATE pg_publication SET puballtables = true WHERE oid = %s; ALTER PUBLICATION %I SET (publish_via_partition_root = %s);', oid, pubname, pubviaroot::text))
    FROM tine.publications JOIN pg_publication b ON pubname = name
$$;

SELECT tine.narrow_publications();
