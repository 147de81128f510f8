-- For wrk. Its arguments are a token, a file of customers, and how many of them go in one call.
-- Calls are put together only as they are sent, because wrk lets each thread send while it sets up the next,
-- and leaves that time out of its own figures.
local headers, per_call, customers, calls, turn = nil, nil, nil, {}, 0

function init(arguments)
  headers = { Authorization = "Bearer " .. arguments[1], ["Content-Type"] = "application/json" }
  per_call, customers = tonumber(arguments[3]), io.open(arguments[2])
end

local function next_call()
  local ids = {}
  for at = 1, per_call do
    local id = customers:read()
    if not id then return nil end
    ids[at] = '"' .. id .. '"'
  end
  if per_call == 1 then
    return wrk.format("POST", "/v1/score", headers, '{"customer_id":' .. ids[1] .. "}")
  end
  return wrk.format("POST", "/v1/score/batch", headers, '{"customer_ids":[' .. table.concat(ids, ",") .. "]}")
end

function request()
  calls[#calls + 1] = next_call()
  turn = turn % #calls + 1
  return calls[turn]
end

function done(summary, latency)
  print(string.format("%d %d %.1f", summary.requests, summary.errors.status, latency:percentile(99) / 1000))
end
