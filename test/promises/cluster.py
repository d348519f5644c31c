"""The cluster and its faults. `run` calls main in new namespaces.

Each machine is a network namespace on one bridge, with a folder in memory for its disk. Three have a node, a file server and
an S3 server. Main's database has three more, and so has each row host. The clients are outside them all."""
import glob
import json
import os
import random
import re
import secrets
import shutil
import signal
import ssl
import subprocess
import threading
import time
import urllib.request
from datetime import datetime
from pathlib import Path

# A fault is KIND:VICTIM. The victim is a node, the primary of main or of a row host, one of their standbys, or every server.
# Or it is two nodes, or both a node and a primary, which can still reach each other.
KINDS = [f'{kind}:node' for kind in ['kill', 'vanish', 'pause', 'freeze', 'restart', 'empty-disk', 'old-disk', 'partition', 'adrift', 'deaf', 'mute', 'no-database', 'ambush']] + \
        [f'{kind}:{victim}' for victim in ('main', 'host') for kind in ['kill', 'pause', 'partition', 'mute', 'empty-disk', 'old-disk']] + \
        ['ambush:main', 'kill:standby', 'kill:all', 'kill:two', 'pause:two', 'kill:both', 'pause:both', 'adrift:both', 'outage:host', 'drain:node']
# One process of the recorder for each entry. A paused mount holds up any process that has one of its files open and starts a program.
WORK = {'base': 1, 'webs': 1, 'ladders': 2, 'appends': 1, 'parts': 1, 'settings': 1, 'migrations': 1, 'git': 1, 'moves': 1, 'limits': 1,
        'checkouts': 1, 'counters': 1, 'large': 1, 'tills': 1, 'plans': 1, 'reverts': 1, 'probes': 1, 'mount-probes': 1}
CLIENTS = '10.77.0.254'
SETTLE_SECONDS, RECLAIM_SECONDS = 180, 90
BRANCHES_WITH_ROWS = '''
SELECT (xpath('//ids/text()', query_to_xml(format('SELECT string_agg(DISTINCT tine_branch::text, %L) ids FROM %s', ',', oid::regclass), false, false, '')))[1]
FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r' AND oid IN (SELECT attrelid FROM pg_attribute WHERE attname = 'tine_branch')'''
REAL_DATABASES = "SELECT count(*) FROM pg_database WHERE datname ~ '^tine_real_[0-9]+_[0-9]+x'"
SERVICE = Path(__file__).parents[2] / 'internal/standin/postgres/managed.sql'
STOCK_LIMITS = ['--set', 'max_connections=100', '--set', 'max_locks_per_transaction=64', '--set', 'max_prepared_transactions=10']


def sh(*command, **options):
    return subprocess.run(command, check=True, capture_output=True, text=True, **options).stdout


class Server:
    """One process. Like a service manager, it starts again one that ends by itself, and records that as a crash."""

    def __init__(self, machine, name, *args):
        self.machine, self.name, self.process = machine, f'{machine.name}-{name}', None
        self.disk = f'{machine.rig.disks}/{self.name}'
        self.args = [*args, '--dir', self.disk]
        machine.servers.append(self)

    def start(self):
        if self.process:
            return
        rig = self.machine.rig
        with open(f'{rig.results}/{self.name}.log', 'a') as log:
            self.process = subprocess.Popen(['nsenter', f'--net=/run/netns/{self.machine.name}', 'tine', *self.args], stdout=log, stderr=log, env=rig.server_env)
        threading.Thread(target=self.watch, args=[self.process], daemon=True).start()

    def watch(self, process):
        status = process.wait()
        if self.process is process:
            self.machine.rig.note(k='crash', on=self.name, why=f'it exited with status {status}')
            time.sleep(1)
            if self.process is process:
                self.process = None
                self.start()

    def stop(self, how=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            process.send_signal(how)
            try:
                process.wait(60)
            except subprocess.TimeoutExpired:
                self.machine.rig.note(k='unsettled', why=f'{self.name} outlived its signal by a minute')
                process.kill()


class Machine:
    def __init__(self, rig, name):
        self.rig, self.name, self.servers = rig, name, []
        rig.machines.append(self)
        self.address = f'10.77.0.{len(rig.machines)}'
        sh('ip', 'netns', 'add', name)
        sh('ip', 'link', 'add', 'name', 'to-' + name, 'master', 'lan', 'up', 'type', 'veth', 'peer', 'name', 'eth0', 'netns', name)
        sh('ip', '-n', name, '-batch', '-', input=f'link set lo up\naddress add {self.address}/24 dev eth0\nlink set eth0 up\n')
        self.nft('table ip cut { chain heard { type filter hook input priority 0; }; }')
        # A packet is dropped where it arrives, since a sender can tell that its own was.

    def nft(self, rules):
        sh('nsenter', f'--net=/run/netns/{self.name}', 'nft', '-f', '-', input=rules + '\n')

    def signal(self, how):
        for _ in range(2):  # again, for children that were being born
            for pid in sh('ip', 'netns', 'pids', self.name).split():
                try:
                    os.kill(int(pid), how)
                except ProcessLookupError:
                    pass

    def start(self):
        for server in self.servers:
            server.start()

    def kill(self):
        processes = [server.process for server in self.servers if server.process]
        for server in self.servers:
            server.process = None
        while sh('ip', 'netns', 'pids', self.name):
            self.signal(signal.SIGKILL)
        for process in processes:
            process.wait()


class Rig:
    def __init__(self, options):
        self.results, self.scratch = options.keep, options.inside
        self.managed, self.shares, self.struck, self.homes = options.managed, options.shared_machines, 0.0, {}
        self.disks, self.epoch = self.scratch + '/memory', time.time()
        self.random, self.secret, self.machines, self.severed = random.Random(options.seed), secrets.token_hex(16), [], set()
        self.record, self.metrics, self.metered = open(self.results + '/cluster.jsonl', 'w', buffering=1), {}, {}  # noqa: SIM115
        os.mkdir(self.disks)
        for place in self.disks, '/dev/shm':
            sh('mount', '-t', 'tmpfs', '-o', 'mode=1777', 'promises', place)
        os.makedirs('/run/netns', exist_ok=True)
        sh('mount', '-t', 'tmpfs', 'promises', '/run/netns')
        sh('ip', '-batch', '-', input=f'link set lo up\nlink add name lan up type bridge\naddress add {CLIENTS}/24 dev lan\n')
        sh('nft', '-f', '-', input='table ip cut { chain heard { type filter hook input priority 0; }; }\n')

        trio = lambda name: [Machine(self, f'{name}{i}') for i in (1, 2, 3)]
        self.nodes, self.databases = trio('node'), {'main': trio('main')}
        shared = trio('host') if options.shared_machines else []
        for i in range(options.hosts):  # the first machine is the primary's
            name = f'host{chr(97 + i)}'
            self.databases[name] = shared[i % 3:] + shared[:i % 3] or trio(name)
        self.ports = {name: 5432 + i * bool(shared) for i, name in enumerate(self.databases)}
        # The stand-ins' repair cannot be seen from outside, so only one machine ever loses their disks.
        self.loses_blobs = self.random.choice(self.nodes)
        for name, machines in self.databases.items():
            for m in machines:
                Server(m, name if m in shared else 'postgres', 'standin', 'postgres', '--listen', f'{m.address}:{self.ports[name]}', '--peers', self.at(machines, self.ports[name]),
                       *(STOCK_LIMITS if options.stock_limits else ['--set', 'max_connections=500']), '--set', 'max_wal_size=256MB', '--set', 'shared_buffers=128MB',
                       '--set', 'log_lock_waits=on', '--set', 'log_min_duration_statement=1500', '--set', 'log_parameter_max_length=0',
                       *(['--set', 'max_prepared_transactions=0'] if self.managed and name == 'main' else []))
        certificates = self.certify()
        for m in self.nodes:
            listeners = [f'--listen-{door}={m.address}:{7400 + i}' for i, door in enumerate(['peer', 'control', 'sql', 's3', 'file'])]
            Server(m, 'tine', 'node', '--name', m.name, '--peers', ','.join(f'{n.name}={n.address}:7400' for n in self.nodes), *listeners, '--revert-window', '5s',
                   '--young-bytes', str(8 << 20),  # on stand-ins too, and so few that shards also run out of room
                   '--tls-ca', certificates + '/ca.pem', '--tls-cert', certificates + '/node.pem', '--tls-key', certificates + '/node.key')
            for kind, port in ('file', 7410), ('s3', 7411):
                Server(m, kind, 'standin', kind, '--listen', f'{m.address}:{port}', '--peers', self.at(self.nodes, port))

        plain = {k: v for k, v in os.environ.items() if k in ('PATH', 'TINE_POSTGRES_BIN', 'TINE_PLANTED_BUGS')}
        plain |= {'TINE_TOKEN': self.secret, 'TMPDIR': self.disks, 'HOME': self.disks, 'XDG_CACHE_HOME': self.results, 'AWS_EC2_METADATA_DISABLED': 'true'}
        self.server_env = plain | {'GOMAXPROCS': '4', 'TINE_POSTGRES_PASSWORD': self.secret, 'TINE_DATABASE': self.login('main'),
                                   'TINE_FILES': f'standin+file://{self.secret}@{self.at(self.nodes, 7410)}', 'TINE_OBJECTS': f'standin+s3://{self.secret}@{self.at(self.nodes, 7411)}'}
        self.client_env = plain | {'GOMAXPROCS': '4', 'TINE_URL': ','.join(f'https://{m.address}:7401' for m in self.nodes), 'SSL_CERT_FILE': certificates + '/ca.pem'}
        self.tls = ssl.create_default_context(cafile=certificates + '/ca.pem')

    def use_real_stores(self, options):
        """The bucket's server is with the clients, and no fault strikes it, since it does not sync its writes."""
        directory, bucket, endpoint = self.disks + '/real', self.disks + '/weed', f'http://{CLIENTS}:8333'
        os.mkdir(directory)
        os.mkdir(bucket)
        Path(directory, 'original').write_text('original')
        user = {'name': 'real', 'actions': ['Admin', 'Read', 'Write', 'List'], 'credentials': [{'accessKey': 'real', 'secretKey': self.secret}]}
        Path(bucket, 'users.json').write_text(json.dumps({'identities': [user]}))
        # Its parts meet at sockets in /tmp that are named for their gRPC ports, which no network namespace keeps apart.
        grpc = next(port for port in random.sample(range(14000, 18000, 4), 1000) if not os.path.exists(f'/tmp/seaweedfs-master-grpc-{port}.sock'))
        ports = [f'-{part}.port.grpc={grpc + i}' for i, part in enumerate(['master', 'volume', 'filer', 's3'])]
        with open(self.results + '/weed.txt', 'w') as log:
            subprocess.Popen(['weed', '-logtostderr', 'server', f'-dir={bucket}', f'-ip={CLIENTS}', f'-ip.bind={CLIENTS}', '-master.telemetry=false', '-master.peers=none',
                              '-master.volumeSizeLimitMB=1024', '-volume.max=32', '-volume.minFreeSpace=0', '-s3', f'-s3.config={bucket}/users.json', '-s3.port.iceberg=0',
                              f'-filer.localSocket={bucket}/f', f'-s3.localSocket={bucket}/s', *ports], stdout=log, stderr=log, env=self.client_env)
        self.server_env |= {'TINE_FILES': directory, 'TINE_OBJECTS': f's3://real:{self.secret}@real?region=us-east-1&endpoint={endpoint}'}
        self.client_env |= {'REAL_DIRECTORY': directory, 'REAL_ENDPOINT': endpoint}
        self.finish({'bucket': self.recorder(options, 'bucket', 'bucket')}, SETTLE_SECONDS)

    def certify(self):
        os.mkdir(place := self.disks + '/certificates')
        new = ['openssl', 'req', '-x509', '-config', '/dev/null', '-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', '-noenc', '-days', '2', '-addext', 'subjectKeyIdentifier=hash']
        sh(*new, '-subj', '/CN=authority', '-keyout', 'ca.key', '-out', 'ca.pem', '-addext', 'basicConstraints=critical,CA:true', '-addext', 'keyUsage=critical,keyCertSign', cwd=place)
        sh(*new, '-subj', '/CN=node', '-CA', 'ca.pem', '-CAkey', 'ca.key', '-keyout', 'node.key', '-out', 'node.pem', '-addext', 'authorityKeyIdentifier=keyid',
           '-addext', 'extendedKeyUsage=serverAuth', '-addext', 'subjectAltName=' + ','.join('IP:' + m.address for m in self.nodes), cwd=place)
        return place

    def at(self, machines, port):
        return ','.join(f'{m.address}:{port}' for m in machines)

    def url(self, database: str, user: str = 'postgres') -> str:
        return f'postgres://{user}:{self.secret}@{self.at(self.databases[database], self.ports[database])}/app?sslmode=disable&connect_timeout=2'

    def login(self, database: str) -> str:
        """Tine's URL."""
        return self.url(database, 'admin' if self.managed else 'postgres')

    def add_owner(self, database: str) -> None:
        """Makes the login of `tine dev --managed`, which is a superuser only on row hosts."""
        self.patiently(lambda: self.primary(database))
        rights = SERVICE.read_text() if database == 'main' else 'ALTER ROLE admin SUPERUSER'
        self.psql(database, f"CREATE ROLE admin LOGIN PASSWORD '{self.secret}'; ALTER DATABASE app OWNER TO admin; {rights}")

    def demand_witness(self, database: str) -> None:
        """The stand-in says that its failovers lose nothing, which spares its commits the witness. A real server's have one."""
        self.patiently(lambda: self.primary(database))
        self.psql(database, "ALTER ROLE ALL SET tine.failover = 'unknown'")

    def now(self):
        return round(time.time() - self.epoch, 6)

    def note(self, **event):
        self.record.write(json.dumps({'s': self.now(), **event}) + '\n')

    def tine(self, *args, **env):
        return sh('tine', *args, env=self.client_env | env, timeout=30)

    def psql(self, database, query):
        return sh('psql', self.url(database), '-XAtqc', query, env=self.client_env, timeout=15).strip()

    def primary(self, database):
        """Returns the machine, once it has two synchronous standbys."""
        said = sh('psql', self.url(database), '-XAtq', '-c', "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'", '-c', r'\echo :HOST', env=self.client_env, timeout=15).split()
        if said[0] != '2':
            raise RuntimeError(f'{database} has {said[0]} synchronous standbys')
        return next(m for m in self.databases[database] if m.address == said[1])

    def patiently(self, step):
        deadline = time.time() + SETTLE_SECONDS
        while True:
            try:
                return step()
            except (RuntimeError, subprocess.SubprocessError) as failure:
                if time.time() > deadline:
                    raise TimeoutError(str(getattr(failure, 'stderr', None) or failure).replace(self.secret, 'SECRET'))
                time.sleep(0.3)

    def settled(self):
        """Fails unless any one machine may be lost."""
        self.primaries = {name: self.primary(name) for name in self.databases}
        self.tine('cluster', 'wait')
        if self.shares:
            self.note_homes()
        for host in json.loads(self.tine('host', 'list', '--json'))['hosts'] or []:
            if host['state'] != 'active' or host.get('problem'):
                raise RuntimeError(f'a row host is not in service: {host}')
            if host.get('lodges_with'):
                self.rehouse(host['name'])
                raise RuntimeError('another host that has failed over to that machine may be the lodger now')

    def rehouse(self, lodger: str) -> None:
        """A host that has failed over to another's machine is repaired once all that it had before the fault has left, and it takes new branches."""
        if left := [b['name'] for b in self.note_homes() if b.get('host') == lodger and datetime.fromisoformat(b['created']).timestamp() < self.struck]:
            raise RuntimeError(f'{lodger} shares a machine, and still has {left}')
        self.tine('host', 'resume', lodger)
        self.note(k='rehoused', on=lodger, s=round(self.struck - self.epoch, 6), e=self.now())

    def note_homes(self) -> list[dict]:
        branches = json.loads(self.tine('list', '--json'))['branches']
        for b in branches:
            homes = self.homes.setdefault(b['id'], [b.get('host')])
            homes += [b.get('host')] * (homes[-1] != b.get('host'))
        return branches

    def page(self, node: Machine, path: str) -> str:
        request = urllib.request.Request(f'https://{node.address}:7401/{path}', headers={'Authorization': 'Bearer ' + self.secret})
        return urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)).open(request, timeout=5).read().decode()

    def meter(self):
        """Adds up the nodes' counts of their shortcuts, which no client can see, across restarts. It also keeps their stacks, which say what long calls were doing."""
        for m in self.nodes:
            try:
                text = self.page(m, 'metrics')
                with open(f'{self.results}/{m.name}-stacks.txt', 'a') as stacks:
                    print(f'at {self.now()} s', self.page(m, 'debug/pprof/goroutine?debug=1'), file=stacks)
            except OSError:
                continue
            for name, labels, value in re.findall(r'^tine_(sql_recalled|sql_composed|sql_shared_writes|sql_drafted|sql_replayed|file_patches|young_blobs_stored)_total(\S*) (\S+)', text, re.MULTILINE):
                self.metered[name + labels, m.servers[0].process] = int(float(value))
        self.metrics = {name: sum(v for (n, _), v in self.metered.items() if n == name) for name, _ in self.metered}

    def sever(self, senders, hearers):
        """Drops what any of the senders sends to any of the hearers. None stands for the clients."""
        rule = 'add rule cut heard ip saddr { ' + ', '.join(m.address if m else CLIENTS for m in senders) + ' } drop'
        for m in hearers:
            self.severed.add(m)
            m.nft(rule) if m else sh('nft', '-f', '-', input=rule + '\n')

    def heal(self):
        while self.severed:
            m = self.severed.pop()
            m.nft('flush chain cut heard') if m else sh('nft', 'flush chain cut heard')

    def strike(self, fault):
        kind, role = fault.split(':')
        self.struck = time.time()
        hold, node, whole = self.random.uniform(4, 14), self.random.choice(self.nodes), self.random.random() < 0.5
        database = self.random.choice(list(self.databases)[1:] or ['main']) if role == 'host' else self.random.choice(list(self.databases)) if role in ('standby', 'both') else 'main'
        standby = self.random.choice([m for m in self.databases[database] if m is not self.primaries[database]])
        second = self.random.choice([m for m in self.nodes if m is not node])
        m = node if role == 'node' else second if role == 'two' else standby if role == 'standby' else self.primaries[database]
        victims = self.machines if role == 'all' else [m, node] if role in ('two', 'both') else self.databases[database] if kind == 'outage' else [m]
        others = [other for other in self.machines if other not in victims]
        disks = [s.disk for s in (m.servers if role != 'node' or m is self.loses_blobs else m.servers[:1])]
        event = {'k': 'fault', 'fault': fault, 'on': ' and '.join(v.name for v in victims) if others else 'all', 's': self.now()}

        def isolate(peers):
            self.sever(peers, victims)
            self.sever(victims, peers)

        def signal_all(how):
            for victim in victims:
                victim.signal(how)

        if kind == 'ambush':  # waits until a merge has prepared its rows, or holds them open
            try:
                self.psql('main', "SET statement_timeout = '8s'; DO $$BEGIN LOOP EXIT WHEN EXISTS (SELECT FROM pg_prepared_xacts UNION ALL "
                          "SELECT FROM pg_stat_activity WHERE application_name ^@ 'tine merge '); PERFORM pg_sleep(0.0005), pg_stat_clear_snapshot(); END LOOP; END$$")
            except subprocess.SubprocessError:
                pass
            kind, whole, event['s'] = 'kill' if whole else 'pause', False, self.now()
        if kind == 'outage':  # for longer than any lease, or the wait for a dead coordinator
            kind, hold = 'kill', hold + 12
        if kind == 'old-disk':
            m.signal(signal.SIGSTOP)
            for disk in disks:
                sh('cp', '-a', disk, disk + '.old')
            m.signal(signal.SIGCONT)
            time.sleep(hold)
        match kind:
            case 'kill' if role == 'node' and not whole:
                m.servers[0].stop()
            case 'kill':
                signal_all(signal.SIGSTOP)
                for victim in victims:
                    victim.kill()
            case 'empty-disk' | 'old-disk':
                m.kill()
                for disk in disks:
                    shutil.rmtree(disk)
                    if kind == 'old-disk':
                        os.rename(disk + '.old', disk)
            case 'vanish':  # a dead machine resets no connection
                isolate(others + [None])
                m.kill()
            case 'restart':
                m.servers[0].stop(signal.SIGTERM)
                hold = 0
            case 'drain':
                self.patiently(lambda: self.tine('cluster', 'drain', m.name))
            case 'pause' if role == 'node' and not whole:
                m.servers[0].process.send_signal(signal.SIGSTOP)
            case 'pause':
                signal_all(signal.SIGSTOP)
            case 'freeze':
                m.signal(signal.SIGSTOP)
                isolate(others + [None])
            case 'partition':
                isolate(others + [None])
            case 'adrift':  # clients still reach it
                isolate(others)
            case 'deaf':
                self.sever(others, [m])
            case 'mute':
                self.sever([m], others)
            case 'no-database':
                isolate([server for machines in self.databases.values() for server in machines])
        time.sleep(hold)
        if kind == 'drain':
            self.patiently(lambda: self.tine('cluster', 'resume', m.name))
        self.heal()
        signal_all(signal.SIGCONT)
        for each in self.machines:
            each.start()
        event |= {'healed': self.now(), 'load': round(os.getloadavg()[0], 1)}
        try:
            self.patiently(self.settled)
        finally:
            self.note(**event, e=self.now())
            print(f"{event['s']:6.0f} s  {fault} of {event['on']} for {event['healed'] - event['s']:.0f} s, settled {self.now() - event['healed']:.0f} s later", flush=True)

    def recorder(self, options, work, name):
        command = [self.scratch + '/record', '-work', work, '-seed', f'{options.seed} {name}', '-epoch', str(self.epoch), '-out', f'{self.results}/{name}.jsonl']
        with open(f'{self.results}/{name}.log', 'w') as log:
            return subprocess.Popen([*command, '-dir', self.disks], env=self.client_env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)

    def finish(self, recorders, seconds):
        deadline = time.time() + seconds
        for name, recorder in recorders.items():
            try:
                if recorder.wait(max(deadline - time.time(), 0.1)):
                    self.note(k='unsettled', why=f'the clients of {name} failed; see {name}.log')
            except subprocess.TimeoutExpired:
                self.note(k='unsettled', why=f'the clients of {name} did not finish within {seconds} s; see {name}.log')
                recorder.send_signal(signal.SIGQUIT)

    def census(self) -> dict[str, int]:
        """Counts what the database servers hold for branches that are gone. It asks them, and not Tine, whose counts could be wrong too."""
        live = {str(b['id']) for b in json.loads(self.tine('list', '--json'))['branches']}
        # A branch has another id in the servers after each move, and needs the rows of them all.
        moves = sum(len(self.homes.get(int(each), [None])) - 1 for each in live)
        left, strays = {}, set()
        for name in self.databases:
            strays |= (own := {*self.psql(name, BRANCHES_WITH_ROWS).replace(',', ' ').split()} - live)
            left[f'branches with rows on {name}'] = len(own)
            left[f'prepared on {name}'] = int(self.psql(name, 'SELECT count(*) FROM pg_prepared_xacts'))
            left[f'real databases on {name}'] = int(self.psql(name, REAL_DATABASES))
        return left | {f'branches with rows on {name}': 0 for name in self.databases if len(strays) <= moves}

    def await_reclaim(self, when: str) -> None:
        self.note(k='held', when=when, got=self.patiently(self.census))
        deadline = time.time() + RECLAIM_SECONDS
        while any((left := self.patiently(self.census)).values()) and time.time() < deadline:
            time.sleep(2)
        self.note(k='census', when=when, got=left)

    def search_logs(self):
        for path in glob.glob(self.results + '/**/*.log', recursive=True):
            text, name = Path(path).read_text(errors='replace'), os.path.relpath(path, self.results)
            if self.secret in text:
                self.note(k='secret', on=name)
            if crash := re.search(r'^(panic: |fatal error: ).*|^.*(PANIC: |terminated by signal (6|7|11)\b|panic serving).*', text, re.MULTILINE):
                self.note(k='crash', on=name, why=crash[0])


def main(options):
    chosen = lambda name, wanted: wanted == 'all' or any(w in (name, *name.split(':')) for w in wanted.split(','))
    kinds = [k for k in KINDS if chosen(k, options.faults) and (options.hosts or k != 'outage:host')]
    work = [w for w in WORK if chosen(w, options.work) or w.endswith('probes')]
    if not kinds and options.faults != 'none' or any(w not in [*WORK, 'all'] for w in options.work.split(',')):
        raise SystemExit('no such fault or work; see --help')
    rig = Rig(options)
    rig.note(k='plan', work=work, seed=options.seed, real=options.real, stock_limits=options.stock_limits, managed=options.managed, cores=os.cpu_count(),
             version=rig.tine('--version').strip(), doors={f'{m.address}:7402': m.name for m in rig.nodes})
    if options.real:
        rig.use_real_stores(options)
    for machine in rig.machines:
        if machine not in rig.nodes:
            machine.start()
    for database in rig.databases if options.managed else []:
        rig.add_owner(database)
    for host in list(rig.databases)[2:]:
        rig.demand_witness(host)
    for machine in rig.nodes:
        machine.start()
    rig.patiently(lambda: rig.tine('cluster', 'wait'))
    for host in list(rig.databases)[1:]:
        rig.patiently(lambda host=host: rig.tine('host', 'add', host, TINE_HOST_DATABASE=rig.login(host)))
    rig.patiently(rig.settled)

    # A recorder prints a line once it is at work, and stops when its input is closed.
    recorders = {f'{w}{i or ""}': rig.recorder(options, w, f'{w}{i or ""}') for w in work for i in range(WORK[w])}
    for recorder in recorders.values():
        recorder.stdout.readline()
    rig.note(k='at work')
    end, deck = time.time() + options.minutes * 60, []
    print(f'{rig.now():6.0f} s  the clients are at work', flush=True)
    time.sleep(5)
    try:
        while kinds and time.time() < end - 10:
            deck = deck or rig.random.sample(kinds, len(kinds))
            rig.meter()
            rig.patiently(rig.settled)
            rig.strike(deck.pop())
            time.sleep(3)
        time.sleep(max(end - time.time(), 0))
    except TimeoutError as failure:
        rig.note(k='unsettled', why=f'not repaired within {SETTLE_SECONDS} s: {failure}')
    for recorder in recorders.values():
        recorder.stdin.close()
    rig.finish(recorders, 300)
    rig.meter()
    rig.note(k='shortcuts', got=rig.metrics)
    if options.real:
        rig.finish({'real': rig.recorder(options, 'real', 'real')}, 240)
    for last, when in ('thin', 'while the probes\' forks live'), ('end', 'once only main is left'):
        rig.finish({last: rig.recorder(options, last, last)}, 150)
        rig.await_reclaim(when)
    rig.search_logs()
    rig.note(k='finished')
