-- An id that Pemba would refuse must not reach the outbox, where it would stay for good.
CREATE DOMAIN object_id AS text COLLATE "C" CHECK (VALUE ~ '^[a-zA-Z0-9/_|=+-]+$' AND length(VALUE) <= 1024);

CREATE TABLE documents (
	id     object_id PRIMARY KEY,
	folder object_id NOT NULL,
	title  text NOT NULL,
	edited timestamptz NOT NULL DEFAULT clock_timestamp(),
	words  tsvector GENERATED ALWAYS AS (to_tsvector('english', title)) STORED
);
CREATE INDEX by_time ON documents (edited, id) INCLUDE (folder);
CREATE INDEX by_folder ON documents (folder, edited) INCLUDE (id);
CREATE INDEX by_word ON documents USING gin (words);

-- No document of a folder was edited after its time here.
CREATE TABLE folders (id object_id PRIMARY KEY, newest timestamptz NOT NULL);

CREATE FUNCTION note_edit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
	INSERT INTO folders VALUES (NEW.folder, NEW.edited) ON CONFLICT (id) DO UPDATE SET newest = NEW.edited WHERE folders.newest < NEW.edited;
	RETURN NULL;
END $$;
CREATE TRIGGER note_edit AFTER INSERT OR UPDATE OF folder, edited ON documents FOR EACH ROW EXECUTE FUNCTION note_edit();

-- Each row is a change of a document's folder that Pemba may not have yet. A new document has no old folder, and a deleted one no new.
CREATE TABLE outbox (
	position        bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
	idempotency_key text NOT NULL DEFAULT gen_random_uuid(),
	document        object_id NOT NULL,
	old_folder      object_id,
	new_folder      object_id,
	due             timestamptz, -- It is set once a try has failed.
	claimed_until   timestamptz NOT NULL DEFAULT '-infinity'
);
CREATE INDEX by_turn ON outbox (due NULLS FIRST, position DESC);
CREATE INDEX by_document ON outbox (document, position);

-- A change locks its document before it takes a position. So one document's changes are in the order of their commits.
CREATE FUNCTION note_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
	IF OLD.id <> NEW.id THEN
		RAISE 'a document cannot change its id, since its shares would stay behind';
	ELSIF OLD.folder IS DISTINCT FROM NEW.folder THEN
		INSERT INTO outbox (document, old_folder, new_folder) VALUES (coalesce(NEW.id, OLD.id), OLD.folder, NEW.folder);
	END IF;
	RETURN NULL;
END $$;
CREATE TRIGGER note_change AFTER INSERT OR DELETE OR UPDATE OF id, folder ON documents FOR EACH ROW EXECUTE FUNCTION note_change();

-- The only row holds a token for all the changes that were delivered. Whoever adds to it locks it.
CREATE TABLE delivered (token text NOT NULL);
INSERT INTO delivered VALUES ('');
