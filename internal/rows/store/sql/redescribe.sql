-- Follows an upgrade, since a later format's descriptions say more. A row host takes its own from main.
SELECT tine.refresh(kind, p.object) FROM tine.present p JOIN tine.objects o USING (kind)
WHERE o.object = p.object::int8 AND to_xid = '9223372036854775807' AND to_regnamespace('tine_main') IS NULL
  AND (kind IN ('table', 'view') OR kind = 'type' AND EXISTS (
      SELECT FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type field ON field.oid = atttypid
      WHERE c.reltype = p.object AND attcollation <> field.typcollation))
  AND CASE WHEN o.object = p.object::int8 THEN NOT description @> tine.describe(kind, p.object) END;
