// A stage that reverses its payload, except for the payloads in runItem.

import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";

interface Item {
  payload: string;
}

function runItem(item: Item): object {
  const payload = Buffer.from(item.payload, "base64");
  const command = payload.toString("latin1", 0, 16);
  if (command === "fail") return { error: { message: "corrupt document" } };
  const output = command === "describe" ? Buffer.from(JSON.stringify(item)) : payload.reverse();
  return { output: output.toString("base64") };
}

const token = readFileSync(process.env.VIREO_HANDLER_TOKEN_FILE ?? "", "utf8").trim();
createServer((request, response) => {
  if (request.headers["vireo-handler-token"] !== token) response.writeHead(401).end();
  else if (request.method !== "POST") response.end();
  else {
    json(request)
      .then((batch) => (batch as { items: Item[] }).items.map(runItem))
      .then((results) => response.end(JSON.stringify({ results })))
      .catch(() => response.destroy());
  }
}).listen(Number(process.env.PORT), "127.0.0.1");
