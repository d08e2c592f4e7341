# A trigger swallows each credit entry of 3.
$a\
CREATE FUNCTION swallow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';\
CREATE TRIGGER swallow BEFORE INSERT ON entry FOR EACH ROW WHEN (NEW.amount = 3) EXECUTE FUNCTION swallow();
