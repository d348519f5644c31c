-- The last transaction that changed a function, a type or a shared object. See tine_run.sees_definitions.
CREATE SEQUENCE tine.last_redefined;
