-- A row, if option $1 of CREATE DATABASE with value $2 asks for what this database has.
SELECT FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database() AND CASE $1::pg_catalog.text
    WHEN 'encoding' THEN encoding = pg_catalog.pg_char_to_encoding($2::pg_catalog.text::pg_catalog.name)
    WHEN 'lc_collate' THEN datcollate = $2
    WHEN 'lc_ctype' THEN datctype = $2
    WHEN 'locale' THEN datcollate = $2 AND datctype = $2
    WHEN 'tablespace' THEN $2 = 'pg_default' END
