-- Main's code that may change its session, with the name by which a statement reaches it. One that only a write reaches has ">" before that,
-- and one that needs no name has none. $1 matches the functions that run an argument as SQL.
WITH calls (pattern) AS (
    SELECT ':funcid (' || string_agg(oid::text, '|') || ') ' FROM pg_proc
    WHERE proname ~ ('^(set_config|current_setting|setseed|pg_(try_)?advisory_lock(_shared)?|' || $1 || ')$')
), functions AS (
    SELECT p.* FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE p.oid >= 16384 AND tine.is_users(nspname)
), relations AS (
    SELECT c.oid, relname::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid >= 16384 AND tine.is_users(nspname)
)
SELECT proname::text, prosrc FROM functions WHERE prosrc ~* ('set|show|advisory|execute|' || $1)
UNION ALL SELECT proname, 'EXECUTE' FROM functions -- which the door cannot read
    WHERE prolang IN (SELECT oid FROM pg_language WHERE lanispl AND lanname <> 'plpgsql') OR prosrc = 'set_config_by_name'
UNION ALL SELECT '', pg_get_expr(typdefaultbin, 0) FROM pg_type, calls WHERE typdefaultbin::text ~ pattern
UNION ALL SELECT proname, pg_get_function_sqlbody(oid) FROM functions, calls WHERE prosqlbody::text ~ pattern
UNION ALL SELECT proname, pg_get_expr(proargdefaults, 0) FROM functions, calls WHERE proargdefaults::text ~ pattern
UNION ALL SELECT proname, 'SET LOCAL ' || setting FROM functions, unnest(proconfig) setting WHERE setting ~ '^[^=]*\.'
UNION ALL SELECT relname, pg_get_ruledef(w.oid) FROM pg_rewrite w JOIN relations r ON r.oid = ev_class, calls
    WHERE CASE WHEN r.oid IS NOT NULL THEN ev_action::text ~ pattern END
UNION ALL SELECT '>' || relname, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN relations r ON r.oid = adrelid, calls WHERE adbin::text ~ pattern
UNION ALL SELECT '>' || relname, pg_get_triggerdef(t.oid) FROM pg_trigger t JOIN relations r ON r.oid = tgrelid, calls WHERE tgqual::text ~ pattern
UNION ALL SELECT coalesce('>' || relname, ''), pg_get_constraintdef(c.oid)
    FROM pg_constraint c LEFT JOIN relations r ON r.oid = conrelid, calls WHERE conbin::text ~ pattern
UNION ALL SELECT relname, concat_ws(' ', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
    FROM pg_policy JOIN relations r ON r.oid = polrelid, calls WHERE concat(polqual, polwithcheck) ~ pattern
