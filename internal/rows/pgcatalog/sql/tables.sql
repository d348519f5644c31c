SET LOCAL check_function_bodies = off;
CREATE SCHEMA {{.Schema}};
CREATE TABLE {{.Schema}}.facts (object oid, question text COLLATE "C", answer text, tine_owner int8);
CREATE TABLE {{.Schema}}.members (object oid, identity text, tine_owner int8);
