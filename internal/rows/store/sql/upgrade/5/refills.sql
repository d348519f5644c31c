-- A revert that refilled a table left the history of its deleted keys behind, so earlier forks could bring those rows back.
-- They are marked as "carry history" in package land does. Row hosts pull that from main.
DO $$
DECLARE
    refill record;
BEGIN
    FOR refill IN
        SELECT DISTINCT t.id, earlier.id AS earlier, array_to_string(t.key, ', ') AS key, array_to_string(earlier.key, ', ') AS earlier_key
        FROM tine.objects o
        JOIN tine.tables t ON t.id = (o.description ->> 'id')::int8 AND coalesce(t.family, t.id) = (o.description #>> '{origin,as}')::int8
        JOIN tine.tables earlier ON coalesce(earlier.family, earlier.id) = (o.description #>> '{origin,family}')::int8 AND earlier.id < t.id
        WHERE to_regclass('tine.copies') IS NULL AND t.relation IS NOT NULL AND t.key <> '{}'
          AND to_regclass('tine_rows.l' || t.id) IS NOT NULL AND to_regclass('tine_rows.h' || earlier.id) IS NOT NULL
    LOOP
        BEGIN
            EXECUTE format('INSERT INTO tine_rows.h%1$s (tine_absent, %2$s) SELECT true, * FROM (SELECT %4$s FROM tine_rows.h%3$s '
                || 'EXCEPT SELECT %2$s FROM tine_rows.h%1$s EXCEPT SELECT %2$s FROM tine_rows.l%1$s) gone', refill.id, refill.key, refill.earlier, refill.earlier_key);
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception THEN -- the key's type has changed since, so no earlier fork's rows can land
            NULL;
        END;
    END LOOP;
END $$;
