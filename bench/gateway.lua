-- For wrk. Its arguments are a token, a file of customers, how many of them go in one call, and optionally a
-- kind of call. Calls are put together only as they are sent, because wrk lets each thread send while it sets up
-- the next, and leaves that time out of its own figures.
local headers, per_call, customers, kind, calls, turn = nil, nil, nil, nil, {}, 0

function init(arguments)
  headers = { Authorization = "Bearer " .. arguments[1], ["Content-Type"] = "application/json" }
  per_call, customers, kind = tonumber(arguments[3]), io.open(arguments[2]), arguments[4]
end

local function noise()
  return (string.rep("x", 128):gsub(".", function() return string.char(math.random(97, 122)) end))
end

local extras = { receipt = ',"receipt":true', explain = ',"explain":true', fields = ',"application":{"amount":12000,"term":36}' }

local function next_call()
  local items = {}
  for at = 1, per_call do
    local id = customers:read()
    if not id then return nil end
    items[at] = kind == "long_ids" and '{"customer_id":"' .. noise() .. '","application_id":"' .. noise() .. '"}' or '"' .. id .. '"'
  end
  local path, body = "/v1/score/batch", '{"customer_ids":[' .. table.concat(items, ",") .. "]"
  if kind == "malformed" then
    body = '{"applications":[' .. string.rep('{"a":0},', 65000)
  elseif kind == "long_ids" then
    body = '{"applications":[' .. table.concat(items, ",") .. "]"
  elseif per_call == 1 then
    path, body = "/v1/score", '{"customer_id":' .. items[1]
  end
  return wrk.format("POST", path, headers, body .. (extras[kind] or "") .. "}")
end

function request()
  if kind == nil or kind == "fields" or kind == "receipt" or #calls < 20 then calls[#calls + 1] = next_call() end
  turn = turn % #calls + 1
  return calls[turn]
end

function done(summary, latency)
  print(string.format("%d %d %.1f", summary.requests, summary.errors.status, latency:percentile(99) / 1000))
end
