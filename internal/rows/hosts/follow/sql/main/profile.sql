-- What a row host's database must have in common with main's, by name.
SELECT jsonb_build_object(
    'major version', current_setting('server_version_num')::int / 10000 || '',
    'name', datname,
    'user', session_user,
    'encoding', pg_encoding_to_char(encoding),
    'locale', concat_ws(' ', datlocprovider, datcollate, datctype, j ->> 'datlocale', j ->> 'daticulocale', j ->> 'daticurules'),
    'collation library version', coalesce(pg_database_collation_actual_version(d.oid), 'none'))
FROM pg_database d, to_jsonb(d) j WHERE datname = current_database()
