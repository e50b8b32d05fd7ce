// Logs in to a local TLS cluster with Chromium, Node.js and OpenSSL, and prints what each has received.
// NODE_EXTRA_CA_CERTS=STATE/credentials/ca.pem node --experimental-websocket check-peers.mjs STATE CLIENT_PORT SERVER_PID
import { execFileSync, spawn } from 'node:child_process';
import { X509Certificate, createHash, createHmac } from 'node:crypto';
import { once } from 'node:events';
import { mkdtempSync, readFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { tmpdir } from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';

const [stateDirectory, port, serverPid] = process.argv.slice(2);
const readCredential = (name) => readFileSync(`${stateDirectory}/credentials/${name}`, 'ascii');
const url = `wss://127.0.0.1:${port}`;
const PING = [7];
let avatarId = Date.now() % 1e9;

const encodeVarint = (value) => (value < 128 ? [value] : [(value & 127) | 128, ...encodeVarint(value >>> 7)]);
const encodeInt = (value) => encodeVarint(2 * value);
const encodeFrame = (bytes) =>
  Buffer.from([0x82, ...(bytes.length < 126 ? [128 | bytes.length] : [254, bytes.length >> 8, bytes.length & 255]), 0, 0, 0, 0, ...bytes]);

/** Returns a Hello and a Login for a new avatar. */
function createLoginMessages() {
  const claims = { sub: String(++avatarId), aud: 'throng', exp: Math.floor(Date.now() / 1000) + 600 };
  const content = [{ alg: 'HS256' }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString('base64url')).join('.');
  const token = `${content}.${createHmac('sha256', Buffer.from(readCredential('token.key'), 'base64')).update(content).digest('base64url')}`;
  return [[2, ...encodeInt(4), ...encodeVarint(token.length), ...Buffer.from(token)], [3, ...[1, 5000, 5000, 0, 0].flatMap(encodeInt), 0]];
}

/** A connection has two traffic keys if the record layer has replaced its engine. */
function countTrafficKeys() {
  const histogram = execFileSync('jcmd', [serverPid, 'GC.class_histogram'], { encoding: 'ascii', maxBuffer: 1 << 26 });
  return Number(/(\d+) +\d+ +\S+\.TlsTrafficKey\n/.exec(histogram)?.[1] ?? 0);
}

/** Runs in Node.js and in Chromium. */
function runWebSocket(url, messages) {
  return new Promise((resolve) => {
    const socket = new WebSocket(url);
    let messageCount = 0;
    socket.onopen = () => {
      messages.forEach((message) => socket.send(new Uint8Array(message)));
      setTimeout(() => socket.close(1000), 6000);
    };
    socket.onmessage = () => messageCount++;
    socket.onclose = ({ code, wasClean }) => resolve({ messageCount, code, wasClean });
  });
}

async function checkNode() {
  const result = runWebSocket(url, createLoginMessages());
  await sleep(2000);
  console.log('Node.js', { keyCount: countTrafficKeys(), ...(await result) });
}

async function checkChromium() {
  const script = `fetch('/started'); (${runWebSocket})('${url}', ${JSON.stringify(createLoginMessages())}).then((result) => fetch('/ended' + JSON.stringify(result)))`;
  const server = createServer((request, response) => {
    server.emit(request.url.slice(0, 6), decodeURIComponent(request.url.slice(6)));
    response.setHeader('content-type', 'text/html').end(`<script>${script}</script>`);
  }).listen(Number(port) + 100, '127.0.0.1');
  const publicKey = new X509Certificate(readCredential('node.pem')).publicKey.export({ type: 'spki', format: 'der' });
  const browser = spawn('chromium', ['--headless', '--no-sandbox', '--disable-background-networking', `--user-data-dir=${mkdtempSync(`${tmpdir()}/chromium-`)}`,
    `--ignore-certificate-errors-spki-list=${createHash('sha256').update(publicKey).digest('base64')}`, `http://127.0.0.1:${Number(port) + 100}`], { stdio: 'ignore' });
  const result = once(server, '/ended');
  await once(server, '/start');
  await sleep(2000);
  console.log('Chromium', { keyCount: countTrafficKeys(), ...JSON.parse((await result)[0]) });
  browser.kill();
  server.close().closeAllConnections();
}

/** `K` is a key update that requests one from the server, and `k` one that does not. */
async function checkOpenSsl(...options) {
  const client = spawn('openssl', ['s_client', '-connect', `127.0.0.1:${port}`, '-CAfile', `${stateDirectory}/credentials/ca.pem`, '-msg', ...options]);
  let output = '';
  [client.stdout, client.stderr].forEach((stream) => stream.on('data', (bytes) => (output += bytes.toString('latin1'))));
  client.stdin.on('error', () => {});
  const write = (bytes) => (client.stdin.write(bytes), sleep(300));
  await write('GET / HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n');
  await write(Buffer.concat(createLoginMessages().map(encodeFrame)));
  const keyCount = countTrafficKeys();
  for (const command of options.includes('-tls1_2') ? [] : ['K\n', 'k\n', 'K\n']) {
    await write(command);
    await write(encodeFrame(PING));
  }
  await write(Buffer.from([0x88, 0x82, 0, 0, 0, 0, 3, 232]));
  await sleep(500);
  client.kill();
  console.log('OpenSSL', options.join(' '), JSON.stringify({
    keyCount,
    cipher: /Cipher is (\S+)/.exec(output)?.[1],
    serverKeyUpdateCount: output.match(/<<< .*KeyUpdate/g)?.length ?? 0,
    closeFrame: output.includes('\x88\x02\x03\xe8'),
    alerts: output.match(/<<< .*Alert.*/g),
  }));
}

const aes128 = ['-ciphersuites', 'TLS_AES_128_GCM_SHA256'];
await checkChromium();
await checkNode();
for (const options of [[], aes128, [...aes128, '-record_padding', '4096'], ['-ciphersuites', 'TLS_CHACHA20_POLY1305_SHA256'], ['-tls1_2']]) {
  await checkOpenSsl(...options);
}
