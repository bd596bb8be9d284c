#!/bin/sh
# Writes the files in this directory again, through psql and the server that its environment names.
set -eu
cd "$(dirname "$0")"
columns='resource_id, resource_type, relation, subject_type, subject_id, note, caveat, context'

export_all() {
	query="select * from (values $2) as grants($columns)"
	psql -X --csv -c "$query" >"$1.csv"
	psql -X -c "$query" >"$1.aligned"
	psql -X -A -c "$query" >"$1.unaligned"
	psql -X -c "copy ($query) to stdout with (header)" >"$1.copy-tabs"
	psql -X -c "copy ($query) to stdout with (header, delimiter '|')" >"$1.copy-bars"
	psql -X -At -c "select row_to_json(g) from ($query) g" >"$1.json"
	psql -X -c "copy (select row_to_json(g) from ($query) g) to stdout" >"$1.copy-json"
}

export_all slashes "('a', 'doc', 'viewer', 'user', 'cy', '', '', null), ('//x/q3', 'doc', 'banned', 'user', 'cy', '', '', null)"
export_all backslash "('a', 'doc', 'viewer', 'user', 'cy', '', 'near', jsonb_build_object('place', 'CORP\\eng'))"
export_all backslash-n "('a', 'doc', 'viewer', 'user', 'cy', '', 'near', jsonb_build_object('place', 'CORP\\net'))"
export_all integer "('a', 'doc', 'viewer', 'user', 'cy', '', 'near', jsonb_build_object('place', 9007199254740993))"
columns='resource_id, resource_type, relation, subject_type, subject_id, note'
export_all bar "('a', 'doc', 'viewer', 'user', 'idp|77', '')"
export_all quotes "('a', 'doc', 'viewer', 'user', 'cy', '\"big'), ('a', 'doc', 'banned', 'user', 'cy', '5\"')"
export_all newline "('a', 'doc', 'viewer', 'user', 'cy', E'x\\nb|doc|viewer|user|eve|')"
