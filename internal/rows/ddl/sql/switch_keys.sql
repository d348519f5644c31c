BEGIN
IF NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
    RAISE 'the triggers of foreign key "%%" are turned off, which takes a superuser; turn them on with ENABLE TRIGGER ALL', %s USING ERRCODE = 'insufficient_privilege';
END IF;
%sEND
