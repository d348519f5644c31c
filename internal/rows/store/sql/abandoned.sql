-- Statements that drop the schemas which tine.drop_generation has put out of use.
SELECT format('CALL tine.dismantle(%s)', oid) FROM pg_namespace WHERE nspname ~ '^tine_g_[0-9a-f]{16}_past0'
