"""lineal shell, with a script on standard input and on a terminal."""

import json
import os
import pty
import re
import select
import signal
import subprocess
import tempfile
import termios
import time
import unittest

LINEAL = os.environ["LINEAL"]


class ShellTest(unittest.TestCase):
    def setUp(self):
        self.directory = self.enterContext(tempfile.TemporaryDirectory())
        self.command = [LINEAL, "shell", f"--warehouse={self.directory}/warehouse", "--format=csv"]

    def test_keeps_the_session_and_stops_at_the_first_error(self):
        script = r"""
            CREATE NAMESPACE shop; USE shop;
            CREATE TABLE items AS SELECT 'a;\'b' AS name; -- a comment; with a semicolon
            CREATE TABLE old AS SELECT 1 AS id;
            CREATE TEMP VIEW broken AS TABLE old; DROP TABLE old;
            CREATE TEMP VIEW inner_view AS SELECT 'first' AS name;
            CREATE TEMP VIEW outer_view AS SELECT upper(name) AS name FROM inner_view -- the end
            ;
            CREATE OR REPLACE TEMP VIEW inner_view AS TABLE items;
            SET TIME ZONE 'Asia/Tokyo';
            SELECT name, timestamp_seconds(0) AS time /* ; */ FROM outer_view;
            DROP VIEW broken; SHOW FUNCTIONS LIKE 'row_n*|uppe*';
            SELECT name,
              missing FROM outer_view;
            SELECT 'not reached'"""
        result = subprocess.run([*self.command, "--worker-cores=1"], input=script, capture_output=True, text=True)
        self.assertEqual(
            result.stdout.splitlines(), ["name,time", "A;'B,1970-01-01 09:00:00", "function", "row_number", "upper"], result.stderr)
        self.assertRegex(result.stderr, "SQL_INVALID: line 2, column 15: .*missing")
        self.assertEqual(result.returncode, 2)

    def test_a_view_keeps_its_time_zone_until_drop_table(self):
        script = """
            CREATE TABLE a AS SELECT 100 AS h;
            CREATE TEMP VIEW a AS SELECT hour(timestamp_seconds(id)) AS h FROM range(1);
            SET TIME ZONE 'Asia/Tokyo';
            CREATE TEMP VIEW b AS SELECT h + hour(timestamp_seconds(0)) AS h FROM a;
            SET TIME ZONE '+02:00';
            CREATE TABLE hours AS SELECT a.h AS a, b.h AS b, hour(timestamp_seconds(0)) AS c FROM a, b;
            DROP VIEW b; DROP TABLE a;
            SELECT * FROM hours, a"""
        result = subprocess.run([*self.command, "--worker-cores=1"], input=script, capture_output=True, text=True)
        self.assertEqual(result.stdout.splitlines(), ["a,b,c,h", "0,9,2,100"], result.stderr)

    def run_script(self, script):
        return subprocess.run([*self.command, "--worker-cores=1"], input=script, capture_output=True, text=True)

    def test_a_view_keeps_the_columns_of_its_star(self):
        with open(f"{self.directory}/rows.csv", "w") as file:
            file.write("n\n7\n")
        result = self.run_script(f"""
            CREATE TABLE t AS SELECT 1 AS a, 2 AS `b c`;
            CREATE TEMP VIEW v AS WITH w AS (TABLE t) SELECT *, 'x`y', a + 1 FROM w ORDER BY a -- the end
            ;
            CREATE TEMP VIEW `order` (x, y) AS TABLE t;
            CREATE TEMP VIEW twice (p, q) AS (SELECT *, id FROM range(1));
            CREATE TEMP VIEW files USING csv OPTIONS (path '{self.directory}/rows.csv', header true);
            ALTER TABLE t ADD COLUMN d INT; ALTER TABLE t ALTER COLUMN `b c` FIRST;
            SELECT * FROM v, `order`, twice, files;
            ALTER TABLE t RENAME COLUMN a TO z;
            TABLE `order`""")
        self.assertEqual(result.stdout.splitlines(), ["a,b c,'x`y',a + 1,x,y,p,q,n", "1,2,x`y,2,1,2,0,0,7"], result.stderr)
        self.assertRegex(result.stderr, "SQL_INVALID: .*In view order: .*\\[a, b c\\].*define it again")

    def test_a_view_with_parameters_keeps_its_columns(self):
        script = """
            CREATE TABLE t AS SELECT 1 AS a, 2 AS b;
            CREATE TEMP VIEW v AS SELECT *, '${text}' FROM ${source};
            ALTER TABLE t ALTER COLUMN b FIRST; TABLE v; DROP TABLE t"""
        self.command += ["--param=text=secret", "--param=source=t"]
        for options, header in [([], "a,b,'secret'"), (["--set=redact=true"], "a,b,_c2")]:
            self.command += options
            result = self.run_script(script)
            self.assertEqual(result.stdout.splitlines(), [header, "1,2,secret"], result.stderr)

    def test_a_view_keeps_its_types_and_the_values_of_markers(self):
        self.command.append("--param=text=${x}")
        result = self.run_script("""
            CREATE TABLE t AS SELECT 1L AS a; CREATE TEMP VIEW v AS SELECT a, :text AS b FROM t;
            CREATE OR REPLACE TABLE t AS SELECT 2 AS a; SELECT typeof(a) AS type, * FROM v""")
        self.assertEqual(result.stdout.splitlines(), ["type,a,b", "bigint,2,${x}"], result.stderr)

    def test_the_star_of_a_view_confirms_no_csv_header(self):
        with open(f"{self.directory}/names.csv", "w") as file:
            file.write("alice,paris\nbob,rome\ncarl,oslo\n")
        self.command.append(f"--table=names={self.directory}/names.csv")
        result = self.run_script("CREATE TEMP VIEW v AS SELECT * FROM names; SELECT max(alice) AS m FROM v; SELECT count(*) FROM v")
        self.assertEqual(result.stdout.splitlines(), ["m", "carl"], result.stderr)
        self.assertRegex(result.stderr, "CORRUPT_INPUT.*can be a header or data")

    def test_runs_nothing_in_a_nested_comment(self):
        result = self.run_script("/* outer /* inner; */ SELECT 1 AS a; */ SELECT 2 AS b; /* /* */ SELECT 3 AS c;")
        self.assertEqual(result.stdout.split(), ["b", "2"], result.stderr)
        self.assertRegex(result.stderr, "SQL_SYNTAX.*comment")

    def test_leaves_a_dropped_namespace(self):
        result = self.run_script("CREATE NAMESPACE a; USE a; CREATE TEMP VIEW v AS SELECT 1; DROP NAMESPACE a; USE default; SELECT 2 AS b")
        self.assertEqual(result.stdout.split(), ["b", "2"], result.stderr)

    def test_refuses_a_view_that_replaces_its_source(self):
        result = self.run_script(
            """CREATE TABLE t AS SELECT * FROM range(9); CREATE TEMP VIEW t AS SELECT * FROM t WHERE id < 3;
            CREATE OR REPLACE TEMP VIEW t AS SELECT * FROM `T` WHERE id > 1; TABLE t""")
        self.assertRegex(result.stderr, "refers to itself")

    def start_prompt(self):
        status = subprocess.check_output([LINEAL, "cluster", "status", "--format=json", "--directory", os.environ["CLUSTER_DIRECTORY"]])
        command = [*self.command, "--coordinator=" + json.loads(status)["url"], f"--history-file={self.directory}/history"]
        self.pid, self.terminal = pty.fork()
        if self.pid == 0:
            signal.signal(signal.SIGINT, signal.SIG_DFL)
            termios.tcsetwinsize(0, (40, 200))
            os.execve(LINEAL, command, {**os.environ, "TERM": "xterm"})
        self.addCleanup(os.close, self.terminal)
        self.send_keys("", "lineal>")

    def send_keys(self, keys, expected_pattern):
        os.write(self.terminal, keys.encode())
        output, deadline = "", time.monotonic() + 60
        while not re.search(expected_pattern, output, re.DOTALL):
            self.assertTrue(select.select([self.terminal], [], [], max(deadline - time.monotonic(), 0))[0], output)
            output += os.read(self.terminal, 65536).decode(errors="replace")

    def exit_prompt(self, keys):
        os.write(self.terminal, keys.encode())
        self.assertEqual(os.waitpid(self.pid, 0)[1], 0)

    def test_completes_cancels_and_recalls(self):
        self.start_prompt()
        self.send_keys("CREATE TABLE warehouses AS\rSELECT 'north' AS zone_name;\r", "Created table.*lineal>")
        self.send_keys("SELECT max(hash(id)) FROM range(100000000000000);\r", "RUNNING|running|Stage")
        self.send_keys("\x03", "CANCELLED.*lineal>")
        self.send_keys("SELECT oops;\r", "SQL_INVALID.*lineal>")
        self.send_keys("sele\t initca\t(zone_name) FROM wareh\t WHERE zone_n\t != '';\r", "North.*lineal>")
        self.exit_prompt("\x04")

        self.start_prompt()
        self.send_keys("\x10\r", "North.*lineal>")
        self.exit_prompt("exit\r")


unittest.main()
