-- What pruning needs to know of each set of side tables that holds anything, as a schema.Table.
SELECT jsonb_build_object('id', id, 'name', name, 'private', branch <> 1, 'columns', columns,
    'key', ARRAY(SELECT name FROM tine.columns(tine.key_columns(t))))
FROM tine.occupied() t
