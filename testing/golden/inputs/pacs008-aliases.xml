<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>GOLDEN-2</MsgId>
      <CreDtTm>2025-01-04T09:15:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>E2E-3</EndToEndId><TxId>TX-3</TxId><UETR>3f6c1b52-9d0e-4a77-8c35-51e2a4b7d908</UETR></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">125.50</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Golden Debtor</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>GLDAZZ00</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>GLDBZZ00</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Golden Creditor</Nm></Cdtr>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>E2E-4</EndToEndId></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">17.00</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Golden Debtor</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>GLDAZZ00</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>GLDBZZ00</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Golden Creditor</Nm></Cdtr>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
