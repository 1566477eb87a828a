# What the columns and values of a user's file mean. KnownColumnsTest compares this with docs/reference/files.md.
meanings:
  device_id: {similar_words: [device id]}
  region: {}
  device_type: {}
  rated_kw: {}
  home_id:
    similar_names: [home, house, household, premise, premises, service point, service location, site, account, customer]
    similar_words: [home id]
  substation: {names: [substation id, substation name], similar_words: [substation]}
  feeder: {names: [feeder id, feeder name], similar_words: [feeder, circuit]}
  program: {names: [program name], similar_words: [program, programme]}
  comfort_min: {similar_words: [comfort min, min comfort, comfort limit, reserve, min temp, temp min, min soc, soc min, min charge, min setpoint, setpoint min]}
  comfort_max: {similar_words: [comfort max, max comfort, max temp, temp max, max soc, soc max, max setpoint, setpoint max]}
  metering: {similar_names: [metered, meter type, meter kind, metering type]}
  refresh_s: {}
  max_rebound_mw: {}
  meter_min_kw: {similar_words: [meter min, export limit]}
  meter_max_kw: {similar_words: [meter max, import limit]}
  connector: {}
  vendor_group: {}
  exempt:
    is_flag: true
    names: [medical, medical baseline, medical need, medical exemption, medical equipment, mbl, life support,
      life sustaining equipment, lse, critical care, critical load, critical customer, oxygen, dialysis, ventilator, vulnerable,
      protected, do not curtail]
    values:
      "yes": [y, t, "true", x, "1", "1.0"]
      "no": [n, f, "false", "0", "0.0", "", "null", \N, na, n/a, nan, none, "-", not enrolled]
  inactive:
    is_flag: true
    names: [unenrolled, disenrolled, not enrolled, ineligible, suspended, terminated, withdrawn, cancelled, canceled, closed,
      disabled, removed, deleted, opt out, opted out, excluded, moved out, vacant, deceased]
    values:
      "yes": [y, t, "true", x, "1", "1.0"]
      "no": [n, f, "false", "0", "0.0", "", "null", \N, na, n/a, nan, none, "-"]
  active:
    is_flag: true
    names: [enrolled, enrollment, eligible, participating, enabled, opt in, opted in, status, account status, customer status,
      device status, program status, participation status]
    values:
      "yes": [y, t, "true", x, "1", "1.0", active, enrolled, eligible, enabled, installed, open, ok, online, offline]
      "no": [n, f, "false", "0", "0.0", inactive, unenrolled, disenrolled, not enrolled, ineligible, suspended, terminated,
        withdrawn, cancelled, canceled, closed, disabled, removed, opted out, moved out, vacant, deceased]
  reason: {names: [condition, equipment, medical condition, medical equipment]}
  until:
    names: [end, end date, expires, expires at, expires on, expiry, expiry date, expiration, expiration date, valid until, valid to]
  time: {names: [timestamp, date time, valid time, interval start]}
  temperature_c: {names: [temp c, temperature celsius]}
  temperature_f: {names: [temp f, temperature fahrenheit]}
  meter_id: {names: [meter, meter number, meter no, meter serial number, esiid, nmi]}
  account_id: {names: [account, account number, account no]}
  start:
    names: [start date, valid from, effective date, effective from, move in, move in date]
    similar_words: [start, from, effective, since, begin]
  end:
    names: [end date, until, valid to, valid until, effective to, move out, move out date]
    similar_words: [end, until, through, thru, stop]
  date: {names: [day, usage date, read date, reading date, interval date]}
  interval_start: {names: [interval beginning, start time, usage start time]}
  interval_end: {names: [interval ending, end time, usage end time]}
  revision: {names: [revision date, revision number], similar_words: [revision, revised]}
  interval_seconds: {}
  energy_wh: {names: [wh]}
  energy_kwh: {names: [kwh, usage kwh, import kwh]}
  energy: {}
  export_kwh: {similar_words: [export, exported, received, generation]}
  unit:
    names: [units, uom, unit of measure]
    similar_words: [unit, units, uom, measurement type]
    values:
      wh: []
      kwh: []
      mwh: []
      "": []
      skip: [varh, kvarh, mvarh, vah, kvah, mvah, v]
  multiplier:
    names: [meter multiplier, billing multiplier]
    similar_words: [multiplier, mult, scale, scaling, scalar, ratio, constant]
  direction:
    names: [channel, flow, flow direction, energy direction, consumption surplus generation]
    similar_words: [direction, channel, flow, register]
    values:
      delivered: [del, import, consumption, forward]
      received: [rec, export, reverse, surplus generation]
      net: []
  quality:
    names: [quality code, quality flag, data quality, reading quality, read quality, status, read status, reading status, read type, estimated actual]
    similar_words: [quality, status, flag, flags, estimate, estimated, estimation, actual, missing, valid, validation, vee, reading type]
    values:
      actual: [a, valid, good, ok, measured, verified, ""]
      estimated: [e, est, estimate, substituted, interpolated]
      missing: [invalid, bad, no data]

descriptive_names: [id, index, row, unnamed 0, name, first name, last name, full name, customer, customer name, owner, account, premise,
  premises, site, service point, meter, address, address 1, address 2, address line 1, address line 2, service address, mailing address,
  street, street address, city, town, county, state, country, zip, postal, postcode, latitude, longitude, lat, lon, lng, time zone,
  phone, mobile, email, email address, manufacturer, make, brand, vendor, model, serial, mac, mac address, ip address, firmware,
  firmware version, installer, install date, installation date, installed at, installed on, created at, updated at, last seen,
  transformer, phase, voltage, account name, site name, premise name, business name, company]
feature_words: [solar, pv, net metering, nem, battery, ev, pool, gas, fuel, heat pump, stage, stages, wire, programmable, smart,
  online, connected, paired, cellular, ami, isp, carrier, plug, unit, apt, suite, floor, owner, renter, rental, tenant, paper, bill,
  billing, prepay, tou, rate, tariff, warranty, assembly, test, version, revision, language]
care_words: [iron lung, heart pump, heart condition, heart failure, cardiac, pacemaker, lvad, insulin, diabetic, feeding pump,
  feeding tube, infusion, apnea, apnoea, asthma, copd, cancer, chemo, hospice, patient, illness, wheelchair, bedridden, disability,
  elderly, newborn, infant, pregnant, do not shed, no shed, never shed, do not interrupt, do not control, do not cycle,
  do not turn off, never turn off, must stay on]
protective_terms: [life support, life sustain, life saving, medical baseline, medical need, medical equipment, medical exempt,
  medical priority, oxygen, dialysis, ventilator, cpap, bipap, respirator, nebulizer, electricity dependent,
  electrically dependent, curtail]
protective_name_terms: [medic, vulnerab, special need, special care, electric dependent, critical care, critical load, critical
  customer]
ambiguous_words: [medical, medically, med, mbl, critical care, special needs, vulnerable, exempt, exempted, exemption, inactive,
  unenrolled, disenrolled, deenrolled, not enrolled, ineligible, not eligible, deactivated, suspended, terminated, withdrawn,
  cancelled, canceled, opt out, opted out, move out, moved out, vacant, deceased]
ambiguous_name_words: [lse, psr, dme, med base, med baseline, med alert, med cert, active, participant, participating, opt in, opted
  in, consent]
ambiguous_name_terms: [critical, essential, sensitive, protected, priority load, priority customer, priority care, priority service,
  exempt, opt out, opted out, do not, exclu, enrolled, eligib]
status_terms: [status, enrol, is active, opt in, opted in, participation]
inactive_terms: [un enrol, de enrol, dis enrol, not enrol, in activ, de activ, not activ, in eligib, not eligib, cancel, suspend,
  terminat, withdr, exempt, medic, opting out]
unrelated_words: [address, street, city, paperless, autopay, budget billing, rebate, tax, do not call, email, sms, mail, marketing,
  newsletter, firmware, active power, critical peak, work order, relay, fault, wi fi, connection, signal]
